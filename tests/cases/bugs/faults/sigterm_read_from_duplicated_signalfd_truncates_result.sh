#!/bin/bash
# As in sigterm_read_in_batch_from_signalfd_truncates_result, but the member reads from a duplicate of its signalfd.
# Expected: the saved result has all 20 days.
# CONTROL=1 takes the signal with sigtimedwait.
source "$(dirname "$0")/../../lib/sigterm.sh"

run_terminated_member 'read(dup(signal_descriptor), (struct signalfd_siginfo[16]){0}, 16 * sizeof(struct signalfd_siginfo))'
