#include "codec/file_codec.h"

#include <gtest/gtest.h>

#include <cmath>

#include "testing/file_samples.h"

namespace metacomm {
namespace {

TEST(FileCodecTest, RestoresEverySizeAtEveryLevel) {
  FileEncoder encoder;
  FileDecoder decoder;
  ResultGenerator generator(1);
  for (const auto level : {CompressionLevel::kNone, CompressionLevel::kZstd, CompressionLevel::kDelta,
                           CompressionLevel::kPrediction}) {
    for (const size_t size : {size_t{0}, size_t{1}, size_t{5000}, kMaxFilePartSize}) {
      const Bytes content = generator.MakeNoise(size);
      EXPECT_EQ(decoder.Decode(encoder.Encode(content, level, size, size % 3 * kMaxFilePartSize)), content);
    }
  }
}

// Returns the mean size of the last 10 of `member_count` frames, after checking all of them.
size_t MeasureSeries(const std::function<Bytes(std::mt19937_64&)>& make_file, size_t member_count = 30,
                     CompressionLevel level = CompressionLevel::kPrediction) {
  FileEncoder encoder;
  FileDecoder decoder;
  std::mt19937_64 random(1);
  size_t size = 0;
  for (size_t member = 0; member < member_count; ++member) {
    const Bytes file = make_file(random);
    const Bytes frame = encoder.Encode(file, level);
    EXPECT_EQ(decoder.Decode(frame), file);
    if (member + 10 >= member_count) size += frame.size();
  }
  return size / 10;
}

Bytes CopyText(const std::string& text) { return {text.begin(), text.end()}; }

TEST(FileCodecTest, WordsCostLittleMoreThanTheirEntropy) {
  constexpr size_t kWordCount = 2000;
  const auto make_file = [](std::mt19937_64& random) {
    const std::array words{"solver ", "converged ", "node ",       "slow ",
                           "at ",     "wrote\n",    "conveyance ", "step "};
    std::string text;
    for (size_t index = 0; index < kWordCount; ++index) text += words[random() % words.size()];
    return CopyText(text);
  };
  EXPECT_LT(MeasureSeries(make_file), kWordCount * 3 / 8 * 5 / 4);
  EXPECT_LT(MeasureSeries(make_file),
            MeasureSeries(make_file, 30, CompressionLevel::kArrayPrediction) * 3 / 4);
}

// The 10 fields have 20 bits each, and change the offsets of the text after them.
TEST(FileCodecTest, TemplateCostsOnlyItsFields) {
  const auto make_file = [](std::mt19937_64& random) {
    std::string text;
    for (uint64_t line = 0; line < 300; ++line) {
      const uint64_t value = line % 30 == 0 ? random() % 1000000 : line * line * 7919 % 10007;
      text += "conduit C" + std::to_string(line) + " " + std::to_string(value) + " 0." +
              std::to_string(line % 17) + "\n";
    }
    return CopyText(text);
  };
  EXPECT_LT(MeasureSeries(make_file), 60);
}

// A disk of one class on another, whose center has 12 bits.
TEST(FileCodecTest, GridOfClassesCostsLessThanItsBoundary) {
  for (const bool is_text : {false, true}) {
    const auto make_file = [&](std::mt19937_64& random) {
      const auto center_row = static_cast<int>(30 + random() % 64),
                 center_column = static_cast<int>(30 + random() % 64);
      Bytes file;
      for (int row = 0; row < 120; ++row) {
        for (int column = 0; column < 130; ++column) {
          file.push_back((is_text ? '1' : 1) + (std::hypot(row - center_row, column - center_column) < 25));
          if (is_text) file.push_back(column == 129 ? '\n' : ' ');
        }
      }
      return file;
    };
    EXPECT_LT(MeasureSeries(make_file), 100) << is_text;
  }
}

TEST(FileCodecTest, NumbersThatFollowMessagesAreSplitAgain) {
  ResultGenerator generator(1);
  const auto make_flows = [&](std::mt19937_64&) { return PackValues<float>(MakeFlows(generator, 500)); };
  size_t member_count = 0;
  const auto make_file = [&](std::mt19937_64& random) {
    return ++member_count > 100
               ? make_flows(random)
               : CopyText("cannot open the forcing: attempt " + std::to_string(random() % 100));
  };
  EXPECT_LT(MeasureSeries(make_file, 600), MeasureSeries(make_flows, 200) * 5 / 4);
}

// Returns the mean frame size for files of 3,000 noisy values in each of the variables that `derive` returns.
size_t MeasureVariables(const std::function<std::vector<double>(double, double)>& derive) {
  return MeasureSeries([&](std::mt19937_64& random) {
    std::uniform_real_distribution<double> noise(1, 2);
    std::vector<std::vector<double>> variables;
    for (int index = 0; index < 3000; ++index) {
      const double first = noise(random), second = noise(random);
      const std::vector<double> values = derive(first, second);
      variables.resize(values.size());
      for (size_t column = 0; column < values.size(); ++column) variables[column].push_back(values[column]);
    }
    ByteWriter file;
    for (std::vector<double>& variable : variables) {
      variable.resize(3100, 9.969209968386869e36);  // NetCDF's padding.
      file.WriteRaw(PackValues<double>(variable));
    }
    return file.TakeBytes();
  });
}

TEST(FileCodecTest, TotalIsPredictedFromItsTerms) {
  const size_t size =
      MeasureVariables([](double first, double second) { return std::vector{first, second}; });
  EXPECT_LT(MeasureVariables(
                [](double first, double second) { return std::vector{first, second, first + second}; }),
            size * 13 / 10);
}

TEST(FileCodecTest, ValuesNearDecimalsCostLittleMoreThanThose) {
  const size_t size =
      MeasureVariables([](double value, double) { return std::vector{std::round(1e4 * value) / 1e4 + 0.1}; });
  EXPECT_LT(size, 3000 * (14 + 4) / 8);
}

TEST(FileCodecTest, FlowThatIsStoredWithBothSignsIsCodedOnce) {
  const size_t size = MeasureSeries([](std::mt19937_64& random) {
    std::vector<double> flows;
    for (int cell = 0; cell < 1000; ++cell) {
      flows.push_back(cell == 0 ? 1 : -flows.back());
      flows.push_back(std::normal_distribution<double>()(random));
    }
    return PackValues<double>(flows);
  });
  EXPECT_LT(size, 1000 * 8);
}

TEST(FileCodecTest, LevelMayChangeWithinASeries) {
  FileEncoder encoder(size_t{1} << 20);
  FileDecoder decoder;
  ResultGenerator generator(1);
  std::mt19937_64 random(1);
  Bytes file = generator.MakeNoise(20000);
  for (int member = 0; member < 100; ++member) {
    file.resize(member % 25 == 24 ? 40000 : 20000 + random() % 3);
    file[random() % file.size()] ^= 1;
    const auto level = random() % 3 == 0 ? CompressionLevel::kFastPrediction : CompressionLevel::kPrediction;
    ASSERT_EQ(decoder.Decode(encoder.Encode(file, level, random() % 4)), file);
  }
}

}  // namespace
}  // namespace metacomm
