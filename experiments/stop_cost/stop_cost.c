// The processor time of one intercepted open, for the methods in journal/observer-cost.md. x86-64, Linux 6.6.
// Usage: cc -O2 stop_cost.c -o stop_cost && ./stop_cost none|ptrace|pinned|bound|notify
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kOpenCount = 50000, kListenerDescriptor = 3 };

static void install_filter(unsigned action, unsigned flags) {
  struct sock_filter filter[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
                                 BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_openat, 0, 1), BPF_STMT(BPF_RET, action),
                                 BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags | SECCOMP_FILTER_FLAG_SPEC_ALLOW,
          &(struct sock_fprog){4, filter});
}

static void read_path(pid_t pid, unsigned long address) {
  char path[16];
  process_vm_readv(pid, &(struct iovec){path, sizeof path}, 1, &(struct iovec){(void*)address, sizeof path},
                   1, 0);
}

static void serve_notifications(pid_t pid) {
  const int listener = syscall(SYS_pidfd_getfd, syscall(SYS_pidfd_open, pid, 0), kListenerDescriptor, 0);
  ioctl(listener, _IOW('!', 4, __u64), 1);  // SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP.
  kill(pid, SIGCONT);
  for (int index = 0; index < kOpenCount; ++index) {
    struct seccomp_notif request = {0};
    ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &request);
    read_path(pid, request.data.args[1]);
    ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND,
          &(struct seccomp_notif_resp){.id = request.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE});
  }
  waitpid(pid, NULL, 0);
}

// If `bound_set` is not null, the tracee has that affinity while it is woken.
static void serve_stops(pid_t pid, const cpu_set_t* bound_set) {
  ptrace(PTRACE_SETOPTIONS, pid, 0, PTRACE_O_TRACESECCOMP);
  for (int status = 0x7f; WIFSTOPPED(status); waitpid(pid, &status, 0)) {
    struct __ptrace_syscall_info call = {0};
    ptrace(PTRACE_GET_SYSCALL_INFO, pid, sizeof call, &call);
    read_path(pid, call.seccomp.args[1]);
    cpu_set_t own_set;
    if (bound_set) sched_getaffinity(pid, sizeof own_set, &own_set);
    if (bound_set) sched_setaffinity(pid, sizeof own_set, bound_set);
    ptrace(PTRACE_CONT, pid, 0, 0);
    if (bound_set) sched_setaffinity(pid, sizeof own_set, &own_set);
  }
}

static double get_seconds(int scope) {
  struct rusage usage;
  getrusage(scope, &usage);
  return usage.ru_utime.tv_sec + usage.ru_stime.tv_sec +
         1e-6 * (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
}

int main(int argument_count, char** arguments) {
  const char* method = argument_count > 1 ? arguments[1] : "none";
  const int is_notified = strcmp(method, "notify") == 0,
            is_traced = !is_notified && strcmp(method, "none") != 0;
  const int is_bound = strcmp(method, "bound") == 0;
  cpu_set_t one_processor;
  CPU_ZERO(&one_processor);
  CPU_SET(sched_getcpu(), &one_processor);
  if (strcmp(method, "pinned") == 0) sched_setaffinity(0, sizeof one_processor, &one_processor);
  const pid_t pid = fork();
  if (pid == 0) {
    if (is_traced) ptrace(PTRACE_TRACEME, 0, 0, 0);
    if (is_traced) install_filter(SECCOMP_RET_TRACE, 0);
    if (is_notified) install_filter(SECCOMP_RET_USER_NOTIF, SECCOMP_FILTER_FLAG_NEW_LISTENER);
    if (is_traced || is_notified) raise(SIGSTOP);
    for (int index = 0; index < kOpenCount; ++index) close(open("/etc/os-release", O_RDONLY));
    _exit(0);
  }
  if (is_bound) sched_setaffinity(0, sizeof one_processor, &one_processor);
  waitpid(pid, NULL, WUNTRACED);
  if (is_notified) serve_notifications(pid);
  if (is_traced) serve_stops(pid, is_bound ? &one_processor : NULL);
  printf("%s: %.1f us\n", method,
         (get_seconds(RUSAGE_SELF) + get_seconds(RUSAGE_CHILDREN)) * 1e6 / kOpenCount);
}
