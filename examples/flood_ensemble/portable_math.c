#include "portable_math.h"

#include <math.h>

static const double kLog2 = 0.6931471805599453;
static const double kPi = 3.141592653589793;

double compute_exp(double x) {
  const double exponent = floor(x / kLog2 + 0.5);
  const double reduced = x - exponent * kLog2;
  double sum = 1;
  for (int order = 13; order > 0; --order) sum = 1 + sum * (reduced / order);
  return ldexp(sum, (int)exponent);
}

double compute_log(double x) {
  int exponent;
  const double fraction = frexp(x, &exponent);
  const double ratio = (fraction - 1) / (fraction + 1);
  double sum = 0;
  for (int order = 31; order > 0; order -= 2) sum = sum * (ratio * ratio) + 1.0 / order;
  return 2 * ratio * sum + exponent * kLog2;
}

double compute_sin(double x) {
  const double reduced = x - 2 * kPi * floor(x / (2 * kPi) + 0.5);
  double sum = 1;
  for (int order = 27; order > 1; order -= 2) sum = 1 - sum * (reduced * reduced / (order * (order - 1)));
  return reduced * sum;
}

/* SplitMix64. */
uint64_t draw_bits(uint64_t* state) {
  uint64_t bits = *state += 0x9e3779b97f4a7c15u;
  bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9u;
  bits = (bits ^ (bits >> 27)) * 0x94d049bb133111ebu;
  return bits ^ (bits >> 31);
}

double draw_uniform(uint64_t* state, double minimum, double maximum) {
  return minimum + (maximum - minimum) * ((double)(draw_bits(state) >> 11) * 0x1p-53);
}

double draw_lognormal(uint64_t* state, double sigma) {
  double x, square; /* Marsaglia's polar method. */
  do {
    x = draw_uniform(state, -1, 1);
    const double y = draw_uniform(state, -1, 1);
    square = x * x + y * y;
  } while (square >= 1 || square == 0);
  return compute_exp(sigma * x * sqrt(-2 * compute_log(square) / square) - sigma * sigma / 2);
}
