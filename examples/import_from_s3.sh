#!/usr/bin/env bash
# Copies the objects below one S3 key prefix to native IDs. See docs/use/s3-scripts.md.
set -euo pipefail
export RCLONE_S3_ENCODING=Raw RCLONE_LOCAL_ENCODING=Raw # other encodings change the character ‛ in a key
source=${1:?usage: import_from_s3.sh REMOTE:BUCKET/PREFIX}
target="staging/${source#*:}"
escape_argument() { local path=${1//‛/‛‛}; printf %s "${path//／/‛／}"; } # rclone decodes these characters
source=$(escape_argument "${source%/}/") # without the slash, a key named like the prefix hides the others
rclone lsjson --recursive --files-only --metadata "$source" > listing.json
if [ "$(jq length listing.json)" = 0 ]; then echo "$source has no keys" >&2; exit 1; fi
# A batch has one type and one depth, so that the keys 123 and 123/thumb are never staged together.
# rclone lists the segments . and .. with fullwidth dots. Such a key would be staged outside its directory.
jq -c 'group_by(.Path) | map(select(length == 1)[0] | select(.Metadata) | .Type = .Metadata["content-type"] | .Names = (.Path | split("/"))
    | select(all(.Names[]; utf8bytelength <= 255 and (test("^([.]{0,2}|．|．．)$|\n") | not))))
  | group_by([.Type, (.Names | length)])[] | {type: (.[0].Type // "application/octet-stream"), keys: map(.Path)}' listing.json > batches.json
exit_code=0
: > staged.txt
while read -r batch; do
  jq -r '.keys[]' <<< "$batch" > keys.txt
  rm -rf staging && mkdir -p "$target"
  rclone copy --files-from-raw keys.txt --no-traverse --no-unicode-normalization "$source" "$(escape_argument "$target")" || exit_code=1
  rclone lsf --recursive --files-only "$(escape_argument "$target")" >> staged.txt
  haystore put staging --content-type "$(jq -r .type <<< "$batch")" --manifest imported.csv || exit_code=1
done < batches.json
export LC_ALL=C
comm -23 <(jq -r '.[].Path' listing.json | sort) <(sort staged.txt) > skipped.txt
if [ -s skipped.txt ]; then echo "the keys in skipped.txt were not imported" >&2; exit_code=1; fi
exit "$exit_code"
