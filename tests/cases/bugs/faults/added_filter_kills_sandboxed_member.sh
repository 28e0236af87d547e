#!/bin/bash
# A model has a seccomp filter that kills it at seccomp(2), as a sandbox does. It then opens a signalfd for SIGTERM.
# Expected: the observer does not make it install a filter, so its result is saved.
# CONTROL=1 has SIGWINCH in the mask instead.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/syscall.h>
int main(void) {
  struct sock_filter filter[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_seccomp, 0, 1),
                                 BPF_STMT(BPF_RET, SECCOMP_RET_KILL), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  sigset_t mask;
  sigemptyset(&mask);
  sigaddset(&mask, SIGNAL_NUMBER);
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, filter}) != 0 ||
         signalfd(-1, &mask, 0) < 0 || printf("20") < 0;
}
C
cc model.c -o model "-DSIGNAL_NUMBER=$(is_control && echo SIGWINCH || echo SIGTERM)" || report_setup_error "cc has failed"
write_table 1
write_local_site 1
run_job $hang_timeout --config sites.toml --table table.csv -- ./model '{x}'
((exit_status == 0 && $(count_saved_rows out '$4 == 20') == 1)) && report_pass "the result is saved"
report_failure "exit status $exit_status: $(tail -n 1 stderr)"
