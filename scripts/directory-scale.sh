#!/bin/bash
# Runs "haystore-lab scale" at a small size on one machine, without link latency. docs/reference/scaling.md has the full size, for
# which each of these processes gets a machine. BIN holds haystore and haystore-lab.
set -euo pipefail
if [ $# -lt 3 ]; then
	echo "usage: $0 BIN NEW_DIRECTORY BASE_PORT [PHASE...]" >&2
	exit 2
fi
bin=$1 directory=$2 base_port=$3
shift 3
[ $# -gt 0 ] || set -- cold:20s idle:5s steady:10s:2000 stop:5s restart:20s
read -ra model <<<"${MODEL:---nodes-per-site 100 --volumes 100000}"
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT

declare -A first_ports=([a]=$base_port [b]=$((base_port + 10)))
list_addresses() { seq -s, -f "$1127.0.0.1:%.0f" "$2" $(($2 + 4)); }
"$bin/haystore" init --dir "$directory" \
	--directory-a "$(list_addresses "" "${first_ports[a]}")" --directory-b "$(list_addresses "" "${first_ports[b]}")" >/dev/null

for site in a b; do
	for index in 0 1 2 3 4; do
		port=$((first_ports[$site] + index))
		settings=(--config "$directory/site-$site/directory/directory.toml" --set "name=$site-directory-$index" --set "data_dir=$directory/$site$index"
			--set "rpc_listen=127.0.0.1:$port" --set "http_listen=127.0.0.1:$((port + 5))"
			--set directory.unattended_restart=true --set directory.wide_stripes_after=0s) # preloaded sites look restarted, and their nodes need a lease to start
		"$bin/haystore-lab" scale preload "${model[@]}" "${settings[@]}"
		"$bin/haystore" directory "${settings[@]}" 2>"$directory/$site$index.log" &
	done
done

start_time=$(($(date +%s) + 10))
shard_count=${SHARD_COUNT:-1} # processes for each site's nodes; one has descriptors for about 1,500
shard_ids=()
for site in a b; do
	for ((shard = 0; shard < shard_count; shard++)); do
		"$bin/haystore-lab" scale nodes "${model[@]}" --config "$directory/site-$site/node/node.toml" --start-at "$start_time" \
			--shard "$shard" --shard-count "$shard_count" --member-urls "$(list_addresses http:// $((first_ports[$site] + 5)))" \
			--output "$directory/$site-$shard.json" "$@" >"$directory/$site-$shard.log" &
		shard_ids+=($!)
	done
done
wait "${shard_ids[@]}"
"$bin/haystore-lab" scale report "$directory"/{a,b}-*.json
