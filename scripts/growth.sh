#!/bin/bash
# Fills a local cluster with unequal disks and racks, adds nodes under load, and prints site a's disks until they are
# balanced. See docs/reference/scaling.md. The disks are tmpfs mounts, which need 7 GB of memory.
# Usage, as root: unshare --mount growth.sh HAYSTORE NEW_DIR BASE_PORT
set -u
haystore=$1 directory=$2 base_port=$3

for name in {a,b}-node-{0..13}; do
	mkdir -p "$directory/$name"
	mount -t tmpfs -o size=$((${name##*-} % 2 ? 400 : 200))m none "$directory/$name" || exit
done
"$haystore" dev --dir "$directory" --base-port "$base_port" --nodes-per-site 10 --racks 4 --volume-size 4MiB >/dev/null &
trap "kill $!; wait" EXIT
until [ -f "$directory/cluster.json" ]; do sleep 0.2; done

run_bench() { "$haystore" bench --cluster "$directory" --size 150KB --no-server-cpu --warmup 0s "$@"; }
print_disks() {
	printf '%-22s' "$1"
	for index in {0..13}; do df --output=pcent "$directory/a-node-$index" | tail -n 1 | tr -d '\n'; done
	echo
}

count_appends() {
	jq -r '.sites[0].nodes[].url' "$directory/cluster.json" | while read -r url; do
		curl -s "$url/metrics" | awk '/^haystore_store_appends_total/ { print $2 }'
	done
}
# count_shared_racks counts the volumes that have both copies of site a in one rack.
count_shared_racks() {
	for index in {0..13}; do
		find "$directory/a-node-$index/disk/volumes" -type f -printf '%f\n' | cut -c1-16 | sort -u | sed "s/$/ $((index % 4))/"
	done | sort | uniq -d | wc -l
}

run_bench --mode read --preload 5000 --rate 100 --duration 1s >/dev/null
"$haystore" admin seal --all --wait --cluster "$directory" >/dev/null
print_disks filled
sleep 15
print_disks "before the growth"
"$haystore" dev add-nodes --dir "$directory" --count 4 >/dev/null
appends_before=$(count_appends)
run_bench --preload 200 --rate 300 --duration 40s --read-back &
for elapsed in $(seq 5 5 70); do
	sleep 5
	print_disks "$elapsed s after the growth"
done
echo "appends by node since the growth:" $(paste <(count_appends) - <<<"$appends_before" | awk '{ print $1 - $2 }')
echo "volumes with both copies in one rack: $(count_shared_racks)"
"$haystore" admin audit --cluster "$directory"
