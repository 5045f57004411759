#!/usr/bin/env bash
# Copies the objects whose IDs a file lists to an S3 bucket. See docs/use/s3-scripts.md.
set -euo pipefail
ids_file=${1-} destination=${2:?usage: export_to_s3.sh IDS_FILE REMOTE:BUCKET}
work=$(mktemp -d -p .)
trap 'rm -rf "$work"' EXIT
jq -nRr 'inputs | gsub("[\\s\ufeff]"; "") | ascii_downcase | select(. != "")
  | if test("^[0-9a-f]{16}-[a-z2-7]+$") then . else error("invalid ID: \(.)") end' "$ids_file" | sort -u | split -l 1000 -a 6 - "$work/ids-"
exit_code=0
: > skipped.txt
shopt -s nullglob
for batch in "$work"/ids-*; do
  rm -rf "$work/objects" && mkdir "$work/objects"
  # rclone's own HTTP client would decode gzip, rename an object to its file name, and give up at a 429.
  sed "s|^|url = ${HAYSTORE_URL%/}/v1/objects/|" "$batch" | curl --disable --remote-name-all --output-dir "$work/objects" --config - \
    --header @<(echo "Authorization: Bearer $HAYSTORE_TOKEN") --header 'Accept-Encoding: identity' --silent --show-error --retry 8 --speed-time 30 \
    --write-out '%{exitcode}/%{http_code} %{url} %{content_type}\n' > "$work/responses" || exit_code=1
  declare -A ids_by_type=()
  while read -r outcome url type; do
    id=${url##*/}
    if [ "$outcome" = 0/200 ]; then ids_by_type[$type]+=$id$'\n'
    elif [ "$outcome" = 0/404 ] && grep -q '"not_found"' "$work/objects/$id"; then echo "$id" >> skipped.txt
    else echo "$id was not exported: curl's exit code and the status are $outcome" >&2; exit_code=1; fi
  done < "$work/responses"
  for type in "${!ids_by_type[@]}"; do
    printf %s "${ids_by_type[$type]}" > "$work/keys"
    options=(--files-from-raw "$work/keys" --no-traverse "$work/objects" "$destination")
    rclone copy --checksum --header-upload "Content-Type: $type" "${options[@]}" && rclone check --download --one-way "${options[@]}" || exit_code=1
  done
done
exit "$exit_code"
