/* The member of every stage of the benchmark studies. members.py computes the same outputs.
 *
 * Usage: study_member TRACE SLOWDOWNS STAGE SECONDS SIDE INPUT...
 *
 * It sleeps until SECONDS times its site's factor in SLOWDOWNS (",SITE=FACTOR,...") have passed since its
 * start. It writes value.txt, a hash of the sum of the inputs, and grid.npy with SIDE x SIDE cells. An INPUT
 * is a whole number, empty, or a file that counts as the sum of its 32-bit words.
 */
#include <err.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { kHeaderSize = 128, kFirstInputIndex = 6 };

static uint64_t MixBits(uint64_t bits) {
  bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9U;
  bits = (bits ^ (bits >> 27)) * 0x94d049bb133111ebU;
  return bits ^ (bits >> 31);
}

static double GetUnixTime(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return (double)now.tv_sec + (double)now.tv_nsec / 1e9;
}

static const char* GetVariable(const char* name) {
  const char* value = getenv(name);
  if (value == NULL) errx(1, "%s is not set", name);
  return value;
}

static FILE* OpenFile(const char* path, const char* mode) {
  FILE* file = fopen(path, mode);
  if (file == NULL) err(1, "cannot open %s", path);
  return file;
}

static void CloseFile(FILE* file) {
  if (ferror(file) || fclose(file) != 0) err(1, "cannot read or write a file");
}

static void AppendEvent(const char* trace_path, const char* event, const char* stage) {
  const double event_time = GetUnixTime();
  FILE* trace = OpenFile(trace_path, "a");
  fprintf(trace, "%s %.3f %s %s %s %d\n", event, event_time, stage, GetVariable("METACOMM_UNIT_ID"),
          GetVariable("METACOMM_SITE"), (int)getpid());
  CloseFile(trace);
}

static double FindSlowdown(const char* slowdowns) {
  char key[64];
  snprintf(key, sizeof key, ",%s=", GetVariable("METACOMM_SITE"));
  const char* entry = strstr(slowdowns, key);
  if (entry == NULL) errx(1, "SLOWDOWNS lacks %s", key);
  return strtod(entry + strlen(key), NULL);
}

static uint64_t ReadInput(const char* argument) {
  char* end = NULL;
  uint64_t sum = strtoull(argument, &end, 10);
  if (*end == '\0') return sum;
  FILE* file = OpenFile(argument, "rb");
  if (fseek(file, kHeaderSize, SEEK_SET) != 0) err(1, "cannot seek in %s", argument);
  uint32_t words[4096];
  size_t count = 4096;
  for (sum = 0; count == 4096;) {
    count = fread(words, sizeof words[0], 4096, file);
    for (size_t index = 0; index < count; ++index) sum += words[index];
  }
  CloseFile(file);
  return sum;
}

/* A valley that is wet up to a level that grows with `value`, with 16 bits of noise in each wet cell. */
static void WriteGrid(uint64_t value, int side) {
  char header[kHeaderSize];
  snprintf(header, sizeof header, "{'descr': '<f4', 'fortran_order': False, 'shape': (%d, %d), }", side,
           side);
  FILE* file = OpenFile("grid.npy", "wb");
  fprintf(file, "\x93NUMPY\x01%c%c%c%-*s\n", 0, kHeaderSize - 10, 0, kHeaderSize - 11, header);
  float* depths = malloc((size_t)side * sizeof(float));
  if (depths == NULL) err(1, "cannot allocate a row of %d cells", side);
  for (int64_t row = 0; row < side; ++row) {
    for (int64_t column = 0; column < side; ++column) {
      const int64_t noise = (int64_t)(MixBits((value << 32) + (uint64_t)(row * side + column)) >> 48);
      const int64_t depth = (int64_t)(value >> 9) + noise - (column << 22) / side;
      depths[column] = depth > 0 ? (float)depth / (1 << 20) : 0;
    }
    fwrite(depths, sizeof(float), (size_t)side, file);
  }
  free(depths);
  CloseFile(file);
}

int main(int argument_count, char** arguments) {
  if (argument_count < kFirstInputIndex) errx(2, "usage: TRACE SLOWDOWNS STAGE SECONDS SIDE INPUT...");
  const double end_time = GetUnixTime() + strtod(arguments[4], NULL) * FindSlowdown(arguments[2]);
  AppendEvent(arguments[1], "start", arguments[3]);
  uint64_t sum = 1;
  for (int index = kFirstInputIndex; index < argument_count; ++index) sum += ReadInput(arguments[index]);
  const uint64_t value = MixBits(sum) >> 33;
  const int side = (int)strtol(arguments[5], NULL, 10);
  if (side > 0) WriteGrid(value, side);
  FILE* file = OpenFile("value.txt", "w");
  fprintf(file, "%llu\n", (unsigned long long)value);
  CloseFile(file);
  const struct timespec deadline = {(time_t)end_time, (long)((end_time - (double)(time_t)end_time) * 1e9)};
  clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &deadline, NULL);
  AppendEvent(arguments[1], "end", arguments[3]);
  return 0;
}
