/* The command line of EPA SWMM, for distributions such as swmm-toolkit that ship only its library. */
#include <stdio.h>

int swmm_run(const char* input_path, const char* report_path, const char* output_path);

int main(int argument_count, char** arguments) {
  if (argument_count != 4) {
    fputs("usage: run_swmm INPUT REPORT OUTPUT\n", stderr);
    return 2;
  }
  return swmm_run(arguments[1], arguments[2], arguments[3]) != 0;
}
