// Translates the arguments of GNU Fortran's calling convention for the C functions of mpi.h.
#pragma once

#include <algorithm>
#include <cstring>
#include <string>

#include "mpi.h"

extern "C" {
// The common block of MPI_BOTTOM, MPI_IN_PLACE, MPI_UNWEIGHTED and MPI_WEIGHTS_EMPTY.
extern int metacomm_buffers_[4];
// That of MPI_STATUS_IGNORE and MPI_STATUSES_IGNORE.
extern MPI_Status metacomm_statuses_[2];
}

// Gives the weak entry point `name`_ its profiling name, and both a name for mpi_f08, so that one source file
// can use both modules.
#define METACOMM_ADD_ALIASES(name)                                        \
  [[gnu::alias(#name "_")]] decltype(name##_) p##name##_, p##name##_f08_; \
  [[gnu::weak, gnu::alias(#name "_")]] decltype(name##_) name##_f08_

namespace metacomm::fortran {

inline void* TranslateBuffer(void* buffer) {
  if (buffer == &metacomm_buffers_[0]) return MPI_BOTTOM;
  return buffer == &metacomm_buffers_[1] ? MPI_IN_PLACE : buffer;
}

inline int* TranslateWeights(int* weights) {
  if (weights == &metacomm_buffers_[2]) return MPI_UNWEIGHTED;
  return weights == &metacomm_buffers_[3] ? MPI_WEIGHTS_EMPTY : weights;
}

inline MPI_Status* TranslateStatus(MPI_Status* status) {
  return status == &metacomm_statuses_[0] || status == &metacomm_statuses_[1] ? MPI_STATUS_IGNORE : status;
}

// `ierror` is null if it is an absent optional argument.
inline void ReportError(int error_code, int* ierror) {
  if (ierror != nullptr) *ierror = error_code;
}

// Fortran counts from 1. `count` may be MPI_UNDEFINED.
inline void ConvertIndices(int* indices, int count) {
  for (int position = 0; position < count; ++position) {
    if (indices[position] != MPI_UNDEFINED) ++indices[position];
  }
}

// Drops the trailing blanks.
class InputString {
 public:
  InputString(const char* text, size_t length) : text_(text, length) {
    text_.erase(text_.find_last_not_of(' ') + 1);
  }
  operator const char*() const { return text_.c_str(); }

 protected:
  std::string text_;
};

// The key or value of an info object also loses its leading blanks.
class InfoString : public InputString {
 public:
  InfoString(const char* text, size_t length) : InputString(text, length) {
    text_.erase(0, text_.find_first_not_of(' '));
  }
};

// Copies the text to the Fortran variable, padded with blanks, when the call's expression ends. A call that
// stores no text leaves the variable unchanged.
class OutputString {
 public:
  OutputString(char* variable, size_t length) : variable_(variable), length_(length) {}
  ~OutputString() {
    if (text_[0] == kUnsetMarker) return;
    std::fill_n(variable_, length_, ' ');
    std::copy_n(text_, std::min(std::strlen(text_), length_), variable_);
  }
  operator char*() { return text_; }

 private:
  static constexpr char kUnsetMarker = '\1';

  char* variable_;
  size_t length_;
  char text_[MPI_MAX_INFO_VAL + 1] = {kUnsetMarker};  // The largest of the MPI_MAX_ sizes.
};

}  // namespace metacomm::fortran
