# Preamble of the cases in which a worker is killed between the writes of two restart files.
source "$(dirname "${BASH_SOURCE[0]}")/barrier.sh"

has_checkpoint_with() { find out -path '*/checkpoints/*' -type f -exec grep -lF "$1" {} + 2> /dev/null | grep -q .; }

# kill_worker_after_checkpoint TEXT kills the worker once a gateway has a checkpoint with TEXT, or else after 20 s.
kill_worker_after_checkpoint() {
  wait_until 20 has_checkpoint_with "$1"
  kill -KILL "$(list_pids out "process['role'] == 'worker'")" || report_setup_error "the worker does not run"
}
