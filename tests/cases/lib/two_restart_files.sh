# Preamble of the cases in which a worker is killed between the writes of two restart files.
source "$(dirname "${BASH_SOURCE[0]}")/barrier.sh"

has_checkpoint_with() { find out -path '*/checkpoints/*' -type f -exec grep -lF "$1" {} + 2> /dev/null | grep -q .; }

# kill_worker_after_checkpoint SECONDS TEXT kills the worker once a gateway has a checkpoint with TEXT, or else after SECONDS.
# A case that needs this checkpoint passes hang_timeout.
kill_worker_after_checkpoint() {
  wait_until "$1" has_checkpoint_with "$2"
  kill -KILL "$(list_pids out "process['role'] == 'worker'")" || report_setup_error "the worker does not run"
}
