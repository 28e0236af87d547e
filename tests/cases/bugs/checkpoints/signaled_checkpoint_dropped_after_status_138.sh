#!/bin/bash
# On --checkpoint-signal USR1, a model writes and closes its two restart files, and exits with the conventional status
# 128 + 10. The worker gets SIGTERM in three attempts.
# Expected: each attempt continues from the files of the previous one.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/checkpoint_signal.sh"

exit_status=138
((${CONTROL:-0})) && exit_status=0
cat > model.sh <<SCRIPT
#!/bin/sh
step=\$(cat depth.rst 2> /dev/null || echo 0)
trap 'echo \$step > depth.rst; echo \$step > flow.rst; exit $exit_status' USR1
echo "\$step" >> "\$2"
while :; do sleep 0.1; step=\$((step + 1)); done
SCRIPT
run_signaled_member --checkpoint '*.rst' --checkpoint-signal USR1
report_first_steps
