#include "ensemble/observer/mount_table.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

TEST(MountTableTest, TranslatesBoundPathsButNotThoseOfTheImage) {
  const MountTable host(
      "1 0 8:1 / / rw - ext4 /dev/sda1 rw\n"
      "2 1 0:40 /export /projects rw - nfs server:/export rw\n"
      "3 1 0:40 /export/user /home/user rw - nfs server:/export rw\n");
  const MountTable container(
      "7 6 0:77 / / ro - fuse.squashfuse image ro\n"
      "8 7 0:40 /export/user /home/user rw - nfs server:/export rw\n"
      "9 7 0:40 /export/rain\\040gauges /data rw - nfs server:/export rw\n"
      "10 7 8:1 /srv/basin.dem /data/terrain rw - ext4 /dev/sda1 rw\n");
  EXPECT_EQ(container.TranslatePath("/data/2024.csv", host), "/projects/rain gauges/2024.csv");
  EXPECT_EQ(container.TranslatePath("/data/terrain", host), "/srv/basin.dem");
  EXPECT_EQ(container.TranslatePath("/home/user/model.py", host), "/home/user/model.py");
  EXPECT_EQ(container.TranslatePath("/database", host), "");
  EXPECT_EQ(host.TranslatePath("/projects/user", host), "/projects/user");
}

}  // namespace
}  // namespace metacomm
