/* Shared by the history clients: boundary values, and the event record. */
#ifndef HISTORY_CLIENT_SUPPORT_H
#define HISTORY_CLIENT_SUPPORT_H

#include <fcntl.h>
#include <float.h>
#include <inttypes.h>
#include <math.h>
#include <metacomm.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define COUNT_OF(array) (sizeof(array) / sizeof((array)[0]))

/* Has padding, and the three types whose range differs between ABIs. */
typedef struct {
  signed char small;
  long integers[3];
  float single;
  unsigned long natural;
  double real;
  long double extended;
} Values;

typedef struct {
  char text[256];
} ValuesText;

static inline uint64_t MixBits(uint64_t value) {
  value += 0x9e3779b97f4a7c15U;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9U;
  value = (value ^ (value >> 27)) * 0x94d049bb133111ebU;
  return value ^ (value >> 31);
}

static inline uint64_t DrawBelow(uint64_t* state, uint64_t end) {
  *state = MixBits(*state);
  return *state % end;
}

#define DRAW_ELEMENT(state, array) ((array)[DrawBelow(state, COUNT_OF(array))])

/* Every ABI holds the values, unless `is_wide`: then one field has a value that only some ABIs hold. */
static inline void MakeValues(uint64_t state, int is_wide, Values* values) {
  static const long kIntegers[] = {0, -1, INT32_MAX, INT32_MIN, 65536, 0x01020304};
  static const long kWideIntegers[] = {1L << 31,       -(1L << 31) - 1, 1L << 32,
                                       (1L << 53) + 1, INT64_MIN,       INT64_MAX};
  static const unsigned long kNaturals[] = {0, 1UL << 31, UINT32_MAX};
  static const unsigned long kWideNaturals[] = {1UL << 32, UINT64_MAX};
  /* Negative zero, a subnormal, an infinity, a quiet and a signalling NaN, the maximum. */
  static const uint32_t kSingles[] = {0x80000000, 1, 0xff800000, 0x7fc01234, 0x7f800001, 0x7f7fffff};
  static const uint64_t kReals[] = {
      0x8000000000000000, 1, 0xfff0000000000000, 0x7ff8000000001234, 0x7ff0000000000001, 0x7fefffffffffffff};
  static const long double kExtendeds[] = {-0.0L, 1.5L, -INFINITY, DBL_MAX, DBL_TRUE_MIN};
  static const long double kWideExtendeds[] = {
      1 + 0x1p-63L, 0x1p1024L, 0x1p-1075L, 0x1p-1020L + 0x1p-1080L, LDBL_MAX, LDBL_TRUE_MIN, 1.0L / 3};
  memset(values, 0x5a, sizeof *values);
  values->small = (signed char)DrawBelow(&state, 256);
  for (size_t index = 0; index < 3; ++index) values->integers[index] = DRAW_ELEMENT(&state, kIntegers);
  values->natural = DRAW_ELEMENT(&state, kNaturals);
  memcpy(&values->single, &DRAW_ELEMENT(&state, kSingles), sizeof values->single);
  memcpy(&values->real, &DRAW_ELEMENT(&state, kReals), sizeof values->real);
  values->extended = DRAW_ELEMENT(&state, kExtendeds);
  if (!is_wide) return;
  const uint64_t field_index = DrawBelow(&state, 3);
  if (field_index == 0) values->integers[2] = DRAW_ELEMENT(&state, kWideIntegers);
  if (field_index == 1) values->natural = DRAW_ELEMENT(&state, kWideNaturals);
  if (field_index == 2) values->extended = DRAW_ELEMENT(&state, kWideExtendeds);
}

static inline MPI_Datatype CreateValuesType(void) {
  const mc_field fields[] = {{"small", offsetof(Values, small), MPI_SIGNED_CHAR, 1},
                             {"integers", offsetof(Values, integers), MPI_LONG, 3},
                             {"single", offsetof(Values, single), MPI_FLOAT, 1},
                             {"natural", offsetof(Values, natural), MPI_UNSIGNED_LONG, 1},
                             {"real", offsetof(Values, real), MPI_DOUBLE, 1},
                             {"extended", offsetof(Values, extended), MPI_LONG_DOUBLE, 1}};
  MPI_Datatype type;
  if (mc_create_record_type(sizeof(Values), fields, COUNT_OF(fields), &type) != MC_SUCCESS) abort();
  return type;
}

/* Returns a JSON object that has every bit of the values. */
static inline ValuesText FormatValues(const Values* values) {
  uint32_t single_bits;
  uint64_t real_bits;
  memcpy(&single_bits, &values->single, sizeof single_bits);
  memcpy(&real_bits, &values->real, sizeof real_bits);
  ValuesText result;
  snprintf(result.text, sizeof result.text,
           "{\"small\":%d,\"integers\":[%ld,%ld,%ld],\"natural\":%lu,\"single\":%" PRIu32 ",\"real\":%" PRIu64
           ",\"extended\":\"%La\"}",
           values->small, values->integers[0], values->integers[1], values->integers[2], values->natural,
           single_bits, real_bits, values->extended);
  return result;
}

static inline uint64_t ExtendDigest(uint64_t digest, const void* data, size_t size) {
  for (size_t index = 0; index < size; ++index)
    digest = (digest ^ ((const uint8_t*)data)[index]) * 0x100000001b3U;
  return digest;
}

static inline int64_t GetNanoseconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * INT64_C(1000000000) + now.tv_nsec;
}

/* Appends one JSON line to this process's file in `history/`. `format` gives its further members. */
__attribute__((format(printf, 2, 3))) static inline void RecordEvent(const char* kind, const char* format,
                                                                     ...) {
  static int descriptor = -1;
  char line[1024];
  if (descriptor < 0) {
    snprintf(line, sizeof line, "history/%d-%" PRId64 ".jsonl", getpid(), GetNanoseconds());
    descriptor = open(line, O_WRONLY | O_APPEND | O_CREAT, 0644);
  }
  const char* site = getenv("METACOMM_SITE");
  int size = snprintf(line, sizeof line, "{\"kind\":\"%s\",\"time\":%.6f,\"pid\":%d,\"site\":\"%s\",", kind,
                      (double)GetNanoseconds() / 1e9, getpid(), site != NULL ? site : "");
  va_list arguments;
  va_start(arguments, format);
  size += vsnprintf(line + size, sizeof line - size, format, arguments);
  va_end(arguments);
  size += snprintf(line + size, sizeof line - size, "}\n");
  if (write(descriptor, line, size) != size) abort();
}

#endif
