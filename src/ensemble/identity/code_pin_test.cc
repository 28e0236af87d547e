#include "ensemble/identity/code_pin.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

TEST(CodePinTest, OnlyTheDirectoriesOfPackagesAreSystemPaths) {
  for (const char* path : {"/bin/sh", "/usr/bin/", "/lib64/ld.so", "/usr/lib/x86_64-linux-gnu/libm.so.6",
                           "/usr/libexec/gcc/cc1", "/usr/aarch64-linux-gnu/lib/libc.so.6"})
    EXPECT_TRUE(IsSystemPath(path)) << path;
  for (const char* path : {"/usr/projects/hydrology/bin/model", "/usr/workspace/gcc-linux-x64/lib/libk.so",
                           "/usr/local/bin/model", "/share/apps/model", "/library/model", "lib/model"})
    EXPECT_FALSE(IsSystemPath(path)) << path;
}

}  // namespace
}  // namespace metacomm
