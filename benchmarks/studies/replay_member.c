/* Replays a recorded depth grid: writes depth.bin with the raw floats of GRID times SCALE, and sleeps until
 * SECONDS have passed. The last 7 bits of each wet cell are noise from SEED. Without that, a link's codec
 * would predict a replay from the earlier ones; with it, a replay takes as many bytes as a new SFINCS grid.
 *
 * Usage: replay_member GRID SCALE SEED SECONDS
 */
#include <err.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { kBlockLength = 1 << 14 };

static float AddNoise(float depth, uint32_t state) {
  uint32_t bits = 0;
  memcpy(&bits, &depth, sizeof bits);
  state *= 0x85ebca6bU;
  state = (state ^ (state >> 13)) * 0xc2b2ae35U;
  bits ^= bits != 0 ? state >> 25 : 0;
  memcpy(&depth, &bits, sizeof bits);
  return depth;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 5) errx(2, "usage: GRID SCALE SEED SECONDS");
  struct timespec deadline;
  clock_gettime(CLOCK_MONOTONIC, &deadline);
  const long long nanoseconds = deadline.tv_nsec + (long long)(strtod(arguments[4], NULL) * 1e9);
  deadline.tv_sec += nanoseconds / 1000000000;
  deadline.tv_nsec = nanoseconds % 1000000000;
  FILE* input = fopen(arguments[1], "rb");
  FILE* output = fopen("depth.bin", "wb");
  if (input == NULL || output == NULL) err(1, "cannot open %s or depth.bin", arguments[1]);
  const float scale = strtof(arguments[2], NULL);
  uint32_t state = (uint32_t)strtoul(arguments[3], NULL, 10) * 0x9e3779b9U;
  static float depths[kBlockLength];
  for (size_t count = kBlockLength; count == kBlockLength;) {
    count = fread(depths, sizeof depths[0], kBlockLength, input);
    for (size_t index = 0; index < count; ++index) depths[index] = AddNoise(depths[index] * scale, state++);
    fwrite(depths, sizeof depths[0], count, output);
  }
  if (ferror(input) || fclose(input) != 0 || ferror(output) || fclose(output) != 0)
    err(1, "cannot copy the grid");
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL);
  return 0;
}
