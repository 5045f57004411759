#!/bin/bash
# Injects faults into a large local cluster under the verified mix, and checks the history. See docs/reference/scaling.md.
# Usage: large-cluster-faults.sh HAYSTORE DIR, while "haystore dev --dir DIR --nodes-per-site 500 --racks 20" runs.
# HAYSTORE is the path of haystore, and haystore-lab must be beside it.
set -u
haystore=$1 directory=$2 rate=${RATE:-400} seconds=${PHASE_SECONDS:-12} rack_count=20
entry=$directory/cluster.json

list_nodes() { # SITE STRIDE OFFSET: prints the name and process ID of every STRIDEth node
	jq -r ".sites[] | select(.name == \"$1\") | .nodes | to_entries[] | select(.key % $2 == $3) | \"\(.value.name) \(.value.pid)\"" \
		"$directory/cluster.json"
}
list_names() { list_nodes "$@" | cut -d' ' -f1; }
list_pids() { list_nodes "$@" | cut -d' ' -f2; }
set_link() { "$haystore" dev link --dir "$directory" "$@" >/dev/null; }
restart_nodes() { xargs -P 25 -n 1 "$haystore" dev restart --dir "$directory" >/dev/null; }

# run_phase TITLE EXCLUDED_NODES FAULT...: runs FAULT as the measurement begins. Clients avoid the excluded nodes, as a
# load balancer would.
run_phase() {
	local title=$1 excluded=$2 start=$(($(date +%s) + 4))
	shift 2
	echo "== $title (load average $(cut -d' ' -f1 /proc/loadavg))"
	(sleep 6 && "$@") &
	local fault=$!
	"$haystore" bench --cluster "$entry" --rate "$rate" --duration "${seconds}s" --start-at "$start" --preload 100 \
		--route any --clip-fraction 0.01 --no-server-cpu ${excluded:+--exclude "$(paste -sd, <<<"$excluded")"}
	wait "$fault"
}

cut_link_briefly() { set_link cut "$@" && sleep 5 && set_link heal; }
restart_racks() { for rack in $(seq 0 $((rack_count - 1))); do list_names b $rack_count "$rack" | restart_nodes; done; }

for site in a b; do
	"$haystore-lab" history record --cluster "$entry" --site $site --rate 50 --max-live-size 128MiB --duration 1h \
		--output "$directory/load-$site.jsonl" &
	recorders+=($!)
done

run_phase "cold start" "" true
run_phase "20 ms link" "" true
set_link set --rtt 80ms
run_phase "80 ms link" "" true
set_link set --rtt 20ms
run_phase "link cut for 5 s" "" cut_link_briefly

# A stride of 20 is one rack. A stride of 19 is 5% of the nodes, from all racks.
run_phase "5% of each site paused" "$(list_names a 19 1; list_names b 19 1)" kill -STOP $(list_pids a 19 1; list_pids b 19 1)
kill -CONT $(list_pids a 19 1; list_pids b 19 1)
run_phase "5% of each site killed" "$(list_names a 19 2; list_names b 19 2)" kill -KILL $(list_pids a 19 2; list_pids b 19 2)
(list_names a 19 2; list_names b 19 2) | restart_nodes
run_phase "a rack of site a killed" "$(list_names a $rack_count 3)" kill -KILL $(list_pids a $rack_count 3)
list_names a $rack_count 3 | restart_nodes
run_phase "site b restarted rack by rack" "$(list_names b 1 0)" restart_racks

kill -INT "${recorders[@]}"
wait
"$haystore-lab" history audit --cluster "$entry" --output "$directory/audit.jsonl" "$directory"/load-?.jsonl
"$haystore-lab" history check "$directory"/load-?.jsonl "$directory/audit.jsonl"
