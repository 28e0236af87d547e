/* Functions whose results are bit-identical on every IEEE 754 machine, unlike those of libm. They use only
   +, -, *, / and sqrt, so compile with -ffp-contract=off. */
#ifndef PORTABLE_MATH_H
#define PORTABLE_MATH_H

#include <stdint.h>

/* Relative error below 1e-13 for |x| < 700. */
double compute_exp(double x);
/* x must be positive and finite. */
double compute_log(double x);
double compute_sin(double x);

/* Each call advances `state`. Any value is a valid seed. */
uint64_t draw_bits(uint64_t* state);
double draw_uniform(uint64_t* state, double minimum, double maximum);
/* Lognormal with mean 1; `sigma` is the standard deviation of its logarithm. */
double draw_lognormal(uint64_t* state, double sigma);

#endif
