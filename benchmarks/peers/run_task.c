/* Runs one task and prints its reply without NUL bytes, because a Work Queue foreman treats standard output
   as a C string. usage: run_task HEXADECIMAL_TASK */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "peer_task.h"

int main(int argument_count, char** arguments) {
  check_condition(argument_count == 2 && strlen(arguments[1]) == 2 * get_task_size(),
                  "usage: run_task HEXADECIMAL_TASK");
  unsigned char *task = malloc(get_task_size()), *reply = calloc(1, get_reply_capacity());
  for (size_t index = 0; index < get_task_size(); ++index)
    sscanf(arguments[1] + 2 * index, "%2hhx", &task[index]);
  const size_t size = execute_task(task, reply);
  for (size_t index = 0; index < size; ++index) {
    if (reply[index] <= ESCAPE_BYTE) putchar_unlocked(ESCAPE_BYTE);
    putchar_unlocked(reply[index] + (reply[index] <= ESCAPE_BYTE));
  }
  free(reply);
  free(task);
  return EXIT_SUCCESS;
}
