/* Work Queue master. A task returns its reply on standard output, which Work Queue collects for all finished
   tasks of a worker in one round trip; an output file would cost one round trip per task. The queue has no
   name, so it contacts no catalog. usage: work_queue_master RUN_TASK_PATH */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <work_queue.h>

#include "peer_log.h"
#include "peer_task.h"

static struct work_queue_task* create_queue_task(const char* program_path, const unsigned char* task) {
  char* command;
  size_t command_size;
  FILE* stream = open_memstream(&command, &command_size);
  fprintf(stream, "exec '%s' ", program_path);
  for (size_t index = 0; index < get_task_size(); ++index) fprintf(stream, "%02x", task[index]);
  fclose(stream);
  struct work_queue_task* queue_task = work_queue_task_create(command);
  free(command);
  work_queue_task_specify_cores(queue_task, 1);
  work_queue_task_specify_memory(queue_task, 1);
  work_queue_task_specify_disk(queue_task, 1);
  work_queue_task_specify_gpus(queue_task, 0);
  return queue_task;
}

/* Removes run_task's escapes in place and returns the decoded size. */
static size_t decode_output(char* output) {
  size_t size = 0;
  for (const char* cursor = output; *cursor != '\0'; ++cursor) {
    output[size++] = *cursor == ESCAPE_BYTE && cursor[1] != '\0' ? (char)(*++cursor - 1) : *cursor;
  }
  return size;
}

int main(int argument_count, char** arguments) {
  check_condition(argument_count == 2, "usage: work_queue_master RUN_TASK_PATH");
  const long prefetch = get_integer_parameter("REMOTE_PREFETCH");
  /* The master scans all submitted tasks per result, so the window is kept small. */
  const long window_size = prefetch * get_integer_parameter("SLOT_COUNT") + 10;
  struct work_queue* queue = work_queue_create((int)get_integer_parameter("MASTER_PORT"));
  check_condition(queue != NULL, "cannot listen on MASTER_PORT");
  work_queue_tune(queue, "resource-submit-multiplier", (double)prefetch);
  work_queue_tune(queue, "proportional-resources", 0);

  open_peer_log();
  unsigned char* task = calloc(1, get_task_size());
  long outstanding_count = 0;
  for (bool is_complete = false; !is_complete;) {
    for (; outstanding_count < window_size && make_next_task(task); ++outstanding_count) {
      work_queue_submit(queue, create_queue_task(arguments[1], task));
    }
    struct work_queue_task* queue_task = work_queue_wait(queue, 5);
    if (queue_task == NULL) continue;
    const size_t size = queue_task->output != NULL ? decode_output(queue_task->output) : 0;
    if (queue_task->result != WORK_QUEUE_RESULT_SUCCESS || size < sizeof(message_header) ||
        size != ((const message_header*)queue_task->output)->message_size) {
      fprintf(stderr, "resubmitting task %d: result %d, %zu bytes\n", queue_task->taskid, queue_task->result,
              size);
      work_queue_submit(queue, queue_task);
      continue;
    }
    is_complete = append_reply(queue_task->output);
    work_queue_task_delete(queue_task);
    --outstanding_count;
  }
  close_peer_log();
  free(task);
  return EXIT_SUCCESS;
}
