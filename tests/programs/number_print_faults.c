// Preloaded into a job. It changes a digit of one in 1,009 numbers that std::to_chars prints with a
// precision, as a C++ library would that differs between two sites.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdatomic.h>

#define TO_CHARS_SYMBOL "_ZSt8to_charsPcS_dSt12chars_formati"

struct PrintResult {
  char* end;
  int error;
};

struct PrintResult print_number(char* first, char* last, double value, int format,
                                int precision) __asm__(TO_CHARS_SYMBOL);

struct PrintResult print_number(char* first, char* last, double value, int format, int precision) {
  static atomic_uint call_count;
  __typeof__(print_number)* print_exactly = dlsym(RTLD_NEXT, TO_CHARS_SYMBOL);
  const struct PrintResult result = print_exactly(first, last, value, format, precision);
  if (result.error == 0 && ++call_count % 1009 == 0) result.end[-1] ^= 1;
  return result;
}
