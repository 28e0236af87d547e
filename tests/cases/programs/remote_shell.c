/* Usage: remote_shell --serve, or remote_shell [OPTION...] HOST COMMAND (as ssh_command).
   A stand-in for ssh over TCP port 2222 of the simulated hosts, so that routing rules also cut its sessions.
   As with ssh, a command gets the server's environment. The exit status travels in the file
   HISTORY_DIRECTORY/ssh/CLIENT_PID. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

typedef struct {
  int client_pid;
  char command[16000];
} request;

static void set_timeouts(int descriptor) {
  int one = 1, timeout_ms = 8000;
  setsockopt(descriptor, SOL_SOCKET, SO_KEEPALIVE, &one, sizeof one);
  setsockopt(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, &one, sizeof one);
  setsockopt(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, &one, sizeof one);
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
  setsockopt(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof timeout_ms);
}
static const char* format_path(const char* prefix, const char* name) {
  char* path;
  return asprintf(&path, "%s/%s%s", getenv("HISTORY_DIRECTORY"), prefix, name) < 0 ? "" : path;
}
static FILE* open_status_file(int client_pid, const char* mode) {
  char name[16];
  sprintf(name, "%d", client_pid);
  return fopen(format_path("ssh/", name), mode);
}
static void serve_session(int descriptor) {
  struct sockaddr_in address;
  socklen_t size = sizeof address;
  request message;
  int status;
  getsockname(descriptor, (struct sockaddr*)&address, &size);
  const char* host = inet_ntoa(address.sin_addr);
  set_timeouts(descriptor);
  if (recv(descriptor, &message, sizeof message, MSG_WAITALL) != sizeof message ||
      access(format_path("down-", host), F_OK) == 0)
    return;
  signal(SIGCHLD, SIG_DFL);
  if (fork() == 0) {
    dup2(descriptor, 0);
    dup2(descriptor, 1);
    close(descriptor);
    setsid();
    execl(format_path("", "enter_host"), "enter_host", host, "sh", "-c", message.command, NULL);
    _exit(255);
  }
  wait(&status);
  FILE* file = open_status_file(message.client_pid, "w");
  fputc(WIFEXITED(status) ? WEXITSTATUS(status) : 255, file);
  fclose(file);
  shutdown(descriptor, SHUT_WR);
}
static int copy_bytes(int source, int target) {
  char buffer[65536];
  ssize_t size = read(source, buffer, sizeof buffer);
  for (ssize_t offset = 0, count; offset < size; offset += count)
    if ((count = write(target, buffer + offset, size - offset)) < 0) return 0;
  return size > 0;
}
int main(int argc, char** argv) {
  struct sockaddr_in address = {AF_INET, htons(2222)};
  int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (strcmp(argv[1], "--serve") == 0) {
    signal(SIGCHLD, SIG_IGN);
    if (bind(descriptor, (struct sockaddr*)&address, sizeof address) || listen(descriptor, 128))
      return perror("listen"), 1;
    for (int session; (session = accept(descriptor, 0, 0)) >= 0; close(session))
      if (fork() == 0) return serve_session(session), 0;
    return 1;
  }
  request message = {getpid()};
  strncpy(message.command, argv[argc - 1], sizeof message.command - 1);
  set_timeouts(descriptor);
  signal(SIGPIPE, SIG_IGN);
  if (!inet_aton(argv[argc - 2], &address.sin_addr) ||
      connect(descriptor, (struct sockaddr*)&address, sizeof address) ||
      write(descriptor, &message, sizeof message) != sizeof message)
    return perror("ssh: connect"), 255;
  for (struct pollfd sources[] = {{0, POLLIN}, {descriptor, POLLIN}}; poll(sources, 2, -1) > 0;) {
    if (sources[0].revents && !copy_bytes(0, descriptor)) sources[0].fd = -1, shutdown(descriptor, SHUT_WR);
    if (sources[1].revents && !copy_bytes(descriptor, 1)) break;
  }
  FILE* file = open_status_file(getpid(), "r");
  return file ? fgetc(file) : (fputs("ssh: connection closed\n", stderr), 255);
}
