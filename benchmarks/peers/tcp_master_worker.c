/* Master-worker over plain TCP with no fault tolerance: one connection per worker slot, with PREFETCH tasks
   outstanding on each (REMOTE_PREFETCH for other sites). usage: tcp_master_worker master|worker */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include "peer_log.h"
#include "peer_task.h"

enum { MAXIMUM_EVENT_COUNT = 256, CONNECT_ATTEMPT_COUNT = 1000, CONNECT_RETRY_US = 10000 };

typedef struct {
  int descriptor;
  size_t size, capacity;
  char* buffer;
} connection;

static struct sockaddr_in master_address;

static int create_socket(void) {
  const int descriptor = socket(AF_INET, SOCK_STREAM, 0), enable = 1;
  check_condition(descriptor >= 0, "socket failed");
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enable, sizeof enable);
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enable, sizeof enable);
  return descriptor;
}

/* Sends up to `count` tasks in one write. */
static void send_tasks(int descriptor, size_t count) {
  uint64_t tasks[count * get_task_size() / 8];
  size_t size = 0;
  for (; count > 0 && make_next_task((char*)tasks + size); --count) size += get_task_size();
  check_condition(write(descriptor, tasks, size) == (ssize_t)size, "cannot send a task");
}

static void accept_worker(int listener, int epoll) {
  struct sockaddr_in address;
  socklen_t address_size = sizeof address;
  connection* worker = calloc(1, sizeof *worker);
  worker->descriptor = accept(listener, &address, &address_size);
  const bool is_local = address.sin_addr.s_addr == master_address.sin_addr.s_addr;
  const size_t prefetch = (size_t)get_integer_parameter(is_local ? "PREFETCH" : "REMOTE_PREFETCH");
  worker->capacity = prefetch * get_reply_capacity();
  worker->buffer = malloc(worker->capacity);
  struct epoll_event event = {.events = EPOLLIN, .data.ptr = worker};
  check_condition(epoll_ctl(epoll, EPOLL_CTL_ADD, worker->descriptor, &event) == 0, "cannot accept a worker");
  send_tasks(worker->descriptor, prefetch);
}

/* Saves the complete replies that one read yields. Returns true once every unit has been saved. */
static bool receive_replies(connection* worker) {
  const ssize_t size =
      read(worker->descriptor, worker->buffer + worker->size, worker->capacity - worker->size);
  check_condition(size > 0, "a worker disconnected");
  worker->size += (size_t)size;
  size_t offset = 0, reply_count = 0;
  for (; worker->size - offset >= sizeof(message_header); ++reply_count) {
    const message_header* header = (const message_header*)(worker->buffer + offset);
    if (header->message_size > worker->size - offset) break;
    if (append_reply(header)) return true;
    offset += header->message_size;
  }
  if (reply_count > 0) {
    worker->size -= offset;
    memmove(worker->buffer, worker->buffer + offset, worker->size);
    send_tasks(worker->descriptor, reply_count);
  }
  return false;
}

static void run_master(void) {
  const int listener = create_socket(), epoll = epoll_create1(0);
  struct epoll_event events[MAXIMUM_EVENT_COUNT] = {{.events = EPOLLIN}};
  check_condition(bind(listener, &master_address, sizeof master_address) == 0 &&
                      listen(listener, SOMAXCONN) == 0 &&
                      epoll_ctl(epoll, EPOLL_CTL_ADD, listener, &events[0]) == 0,
                  "cannot listen on MASTER_PORT");
  open_peer_log();
  for (bool is_complete = false; !is_complete;) {
    const int event_count = epoll_wait(epoll, events, MAXIMUM_EVENT_COUNT, -1);
    for (int index = 0; index < event_count && !is_complete; ++index) {
      if (events[index].data.ptr == NULL) {
        accept_worker(listener, epoll);
      } else {
        is_complete = receive_replies(events[index].data.ptr);
      }
    }
  }
  close_peer_log();
}

static int connect_to_master(void) {
  for (int attempt = 1;; ++attempt) {
    const int descriptor = create_socket();
    if (connect(descriptor, &master_address, sizeof master_address) == 0) return descriptor;
    check_condition(attempt < CONNECT_ATTEMPT_COUNT, "cannot connect to MASTER_ADDRESS");
    close(descriptor);
    usleep(CONNECT_RETRY_US);
  }
}

static void* run_worker_slot(void* unused) {
  const int descriptor = connect_to_master();
  void *task = malloc(get_task_size()), *reply = calloc(1, get_reply_capacity());
  while (recv(descriptor, task, get_task_size(), MSG_WAITALL) == (ssize_t)get_task_size()) {
    if (send(descriptor, reply, execute_task(task, reply), MSG_NOSIGNAL) < 0) break;
  }
  free(reply);
  free(task);
  return unused;
}

int main(int argument_count, char** arguments) {
  check_condition(argument_count == 2, "usage: tcp_master_worker master|worker");
  master_address.sin_family = AF_INET;
  master_address.sin_port = htons((uint16_t)get_integer_parameter("MASTER_PORT"));
  master_address.sin_addr.s_addr = inet_addr(get_text_parameter("MASTER_ADDRESS"));
  if (strcmp(arguments[1], "master") == 0) {
    run_master();
    return EXIT_SUCCESS;
  }
  for (long index = get_integer_parameter("SLOTS_PER_WORKER"); index > 0; --index) {
    pthread_t thread;
    check_condition(pthread_create(&thread, NULL, run_worker_slot, NULL) == 0, "cannot start a thread");
  }
  pthread_exit(NULL);
}
