#!/bin/bash
# An observed table member reads SIGTERM from a signalfd, and then ends its time loop with status 0. It gets SIGTERM on
# day 10, from outside the job.
# Expected: the saved result has all 20 days.
# CONTROL=1 takes the signal with sigtimedwait.
source "$(dirname "$0")/../../lib/sigterm.sh"

run_terminated_member 'read(signal_descriptor, &(struct signalfd_siginfo){0}, sizeof(struct signalfd_siginfo))'
