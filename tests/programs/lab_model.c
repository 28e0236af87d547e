// A member of the lab's ensemble: lab_model RAIN [ARCHIVE_DIRECTORY]. It reads terrain.bin, continues from
// state.rst, and writes peak.txt and report.txt. A build defines REAL, BUILD_NAME and ROUGHNESS.
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { kStepCount = 4, kSampleCount = 1000 };

static FILE* open_file(const char* path, const char* mode) {
  FILE* file = fopen(path, mode);
  if (!file) perror(path), exit(1);
  return file;
}

int main(int argc, char** argv) {
  const REAL rain = (REAL)atof(argv[1]);
  unsigned char heights[kSampleCount];
  FILE* file = open_file("terrain.bin", "rb");
  if (fseek(file, -kSampleCount, SEEK_END) != 0 || fread(heights, sizeof heights, 1, file) != 1) return 1;
  fclose(file);

  int step = 0;
  double peak = 0;
  file = fopen("state.rst", "r");
  if (file && (fscanf(file, "%d %lf", &step, &peak) != 2 || fclose(file) != 0)) return 1;
  while (step < kStepCount) {
    REAL storage = (REAL)peak;
    for (int cell = 0; cell < kSampleCount; ++cell)
      storage += rain * (REAL)ROUGHNESS / (REAL)(1 + heights[cell]);
    peak = storage;
    usleep(25000);
    file = open_file("state.rst", "w");
    fprintf(file, "%d %.17g\n", ++step, peak);
    fclose(file);
  }

  file = open_file("peak.txt", "w");
  fprintf(file, "%.17g\n", peak);
  fclose(file);
  const time_t now = time(NULL);
  file = open_file("report.txt", "w");
  fprintf(file, "flood model %s\nstarted %spid %d\npeak %.9g m\nCPU time: %.6f s\n", BUILD_NAME, ctime(&now),
          getpid(), peak, (double)clock() / CLOCKS_PER_SEC);
  fclose(file);
  if (argc < 3) return 0;
  char path[4200];
  snprintf(path, sizeof path, "%s/%s.txt", argv[2], getenv("METACOMM_UNIT_ID"));
  file = open_file(path, "w");
  fprintf(file, "%.17g\n", peak);
  return fclose(file);
}
