# Functions shared by the benchmark scripts, whose arguments are DIR and the names of steps. The caller sets $root and
# $cluster_options, and defines a function run_STEP for each step.

(($# >= 2)) || exit_with_error "usage: bin/${0##*/} DIR STEP...; the head of the script lists the steps"

readonly zircon=${ZIRCON:-$root/bin/zircon}
readonly directory=$1
readonly cluster=$directory/cluster
readonly TIMEFORMAT=%R

# Starts $node_count nodes, by default 100, without path caches, unless they run.
# The arguments are further options of `cluster up`.
start_cluster() {
  [[ -v is_running ]] || "$zircon" cluster up --dir "$cluster" --nodes "${node_count:-100}" --path-cache 0 "${cluster_options[@]}" "$@"
  is_running=true
}

# Arguments: a node's index, and the name of one of its string fields. Prints nothing for a field that is null.
read_node_field() {
  sed -n "/\"$2\" :/{s/.*: \"\(.*\)\".*/\1/p;t;s/.*//p}" "$cluster/cluster.json" | sed -n "$(($1 + 1))p"
}

execute_steps() {
  local step
  for step in "${@:2}"; do
    declare -F "run_$step" >/dev/null || exit_with_error "unknown step '$step'"
  done
  mkdir -p "$directory"
  trap '"$zircon" cluster down --dir "$cluster"' EXIT
  for step in "${@:2}"; do
    echo "== $step, after $SECONDS s"
    "run_$step"
  done
}
