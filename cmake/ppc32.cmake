# Toolchain file for Debian's powerpc-linux-gnu cross-compilers.
set(CMAKE_SYSTEM_NAME Linux)
set(CMAKE_SYSTEM_PROCESSOR ppc)
set(CMAKE_C_COMPILER powerpc-linux-gnu-gcc)
set(CMAKE_CXX_COMPILER powerpc-linux-gnu-g++)
find_program(CMAKE_Fortran_COMPILER powerpc-linux-gnu-gfortran)
