#include "ensemble/master/contexts/site_file_comparator.h"

#include <gmock/gmock.h>

#include <random>

#include "ensemble/observer/input_file_monitor.h"

namespace metacomm {
namespace {

using Kind = ObservedFile::Kind;
using testing::HasSubstr;

class SiteFileComparatorTest : public testing::Test {
 protected:
  void StartComparator(std::vector<std::string> site_files = {}, bool allows_changes = false) {
    comparator_.emplace(
        SiteFileComparator::Options{"/project", {std::move(site_files), "/project"}, {}, allows_changes});
  }
  std::optional<MasterFile> FindMasterFile(const SiteFileComparator::Query& query) const {
    const auto file = master_digests_.find(query.file.path);
    if (file == master_digests_.end()) return MasterFile();
    return MasterFile{.path = file->first, .has_same_contents = file->second == query.file.digest};
  }
  std::string AddRecord(const LoggedObservation& record) {
    const std::string refusal =
        comparator_->CompareRecord(record, std::bind_front(&SiteFileComparatorTest::FindMasterFile, this))
            .refusal;
    if (refusal.empty()) comparator_->ApplyRecord(record);
    return refusal;
  }
  std::string AddFiles(const std::string& site, std::vector<ObservedFile> files, uint64_t unit_id = 0) {
    return AddRecord({.site = site,
                      .is_origin_site = site == "home",
                      .revision = 1,
                      .first_unit = unit_id,
                      .unit_count = unit_id + 1,
                      .files = std::move(files)});
  }

  std::optional<SiteFileComparator> comparator_;
  std::map<std::string, uint64_t> master_digests_;
};

TEST_F(SiteFileComparatorTest, FileThatOnlyAnotherSiteReadsIsComparedWithTheMasters) {
  StartComparator({"site.cfg"});
  master_digests_ = {{"rain/7", 1}, {"site.cfg", 1}, {"breach", 1}};
  EXPECT_EQ(AddFiles("away", {{Kind::kData, "site.cfg", 2}, {Kind::kData, "/gpfs/own", 2}}), "");
  EXPECT_THAT(AddFiles("away", {{Kind::kData, "/project/rain/7", 2}}),
              HasSubstr(R"(site_files = ["site.cfg", "rain/7"])"));
  EXPECT_THAT(AddFiles("away", {{Kind::kTestedPath, GetStatusPath("breach"), 0}}),
              HasSubstr("breach exists on the master's host, but not at site away"));
}

// All copies have one size and modification time.
std::vector<ObservedFile> DescribeLargeFile(const std::string& path, uint64_t full_digest) {
  const ObservedFile file{Kind::kData, path, 7};
  return {file, file.MakeFullDigestListing(full_digest), {Kind::kCommonInputs}};
}

TEST_F(SiteFileComparatorTest, LargeFilesAreComparedByTheirFullDigests) {
  StartComparator();
  EXPECT_EQ(AddFiles("home", DescribeLargeFile("terrain", 1)), "");
  EXPECT_THAT(AddFiles("away", DescribeLargeFile("terrain", 2)), HasSubstr(R"(site_files = ["terrain"])"));
  EXPECT_EQ(AddFiles("away", DescribeLargeFile("terrain", 1)), "");
  EXPECT_EQ(comparator_->DescribeUnpairedFiles("away", DescribeLargeFile("/gpfs/a", 1), {"home"}, {}), "");
  EXPECT_THAT(comparator_->DescribeUnpairedFiles("away", DescribeLargeFile("/gpfs/a", 2), {"home"}, {}),
              HasSubstr("/gpfs/a"));
}

TEST_F(SiteFileComparatorTest, LargeFileOfALogWithoutFullDigestsIsPairedBySizeAndTime) {
  StartComparator();
  EXPECT_EQ(AddFiles("home", {{Kind::kData, "terrain", 7}, {Kind::kCommonInputs}}), "");
  const std::vector<ObservedFile> files = DescribeLargeFile("/gpfs/a", 2);
  EXPECT_EQ(AddFiles("away", files), "");
  EXPECT_EQ(comparator_->DescribeUnpairedFiles("away", files, {"home"}, {}), "");
  EXPECT_NE(comparator_->DescribeUnpairedFiles("away", files, {"home"}, DescribeLargeFile("terrain", 1)), "");
}

TEST_F(SiteFileComparatorTest, FilesOfAnInstallationBelongToTheBuild) {
  StartComparator();
  for (const uint64_t digest : {1, 2}) {
    EXPECT_EQ(AddFiles(digest == 1 ? "home" : "away",
                       {{Kind::kModule, "/opt/conda/lib/libproj.so", digest},
                        {Kind::kProgram, "bin/model", digest},
                        {Kind::kData, "/opt/conda/share/proj/proj.db", digest},
                        {Kind::kData, ".venv/lib/python3/site-packages/x/METADATA", digest},
                        {Kind::kTestedPath, GetStatusPath("/opt/tools/bin/awk"), digest - 1}}),
              "");
  }
  for (const char* path : {"/opt/conda/data/dem", "share/dem"}) {
    EXPECT_EQ(AddFiles("home", {{Kind::kData, path, 1}}), "");
    EXPECT_THAT(AddFiles("away", {{Kind::kData, path, 2}}),
                HasSubstr("other contents at site away than at site home"));
  }
}

TEST_F(SiteFileComparatorTest, EachCallOfAPoolHasItsOwnVersion) {
  StartComparator({}, true);
  EXPECT_EQ(AddFiles("away", {{Kind::kData, "forcing", master_digests_["forcing"] = 1}}, 0), "");
  EXPECT_EQ(AddFiles("away", {{Kind::kData, "forcing", master_digests_["forcing"] = 2}}, 1), "");
  master_digests_["forcing"] = 3;
  EXPECT_NE(AddFiles("away", {{Kind::kData, "forcing", 2}}, 2), "");
}

// The sites have files that differ, change, appear and go, and the master restarts. A record is accepted
// exactly if each of its paths is as all accepted records have found it, at its own site if `site_files`
// names the path.
TEST_F(SiteFileComparatorTest, AcceptedRecordsOfRandomHistoriesHaveOneVersionOfEachPath) {
  const std::vector<std::string> sites = {"home", "away", "third"};
  int accepted_count = 0, refused_count = 0;
  for (uint32_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    std::vector<LoggedObservation> log;
    std::optional<InputFileMonitor> monitor;
    std::map<std::pair<std::string, std::string>, uint64_t> files, accepted_versions;  // By site and path.
    for (int step = 0; step < 60; ++step) {
      if (step == 0 || random() % 10 == 0) {
        StartComparator({"settings/*"});
        monitor.emplace(InputFileMonitor::Options());
        for (const LoggedObservation& record : log) {
          comparator_->ApplyRecord(record);
          monitor->ApplyRecord(record);
        }
      }
      const std::string& site = sites[random() % sites.size()];
      const bool is_declared = random() % 4 == 0, is_tested = random() % 2 == 0;
      const std::string path = std::string(is_declared ? "settings/" : "data/") +
                               (is_tested ? "marker" : "rain") + std::to_string(random() % 3);
      uint64_t& version = files[{site, path}];
      if (random() % 8 == 0) version ^= 1;
      LoggedObservation record{
          .site = site,
          .host = site,
          .is_origin_site = site == "home",
          .revision = 1,
          .unit_count = 100,
          .files = {is_tested ? ObservedFile{Kind::kTestedPath, GetStatusPath(path), version}
                              : ObservedFile{Kind::kData, path, 1 + version}}};
      const bool is_accepted =
          monitor->CompareRecord(record, {}).differences.empty() && AddRecord(record).empty();
      const auto [expected, is_first] =
          accepted_versions.try_emplace({is_declared ? site : "", path}, version);
      ASSERT_EQ(is_accepted, expected->second == version) << path << " at " << site << " in step " << step;
      ++(is_accepted ? accepted_count : refused_count);
      if (is_accepted && monitor->AddRecord(record, {}).is_applied) log.push_back(record);
    }
  }
  EXPECT_GT(std::min(accepted_count, refused_count), 1000);
}

}  // namespace
}  // namespace metacomm
