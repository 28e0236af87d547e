#include "table/input/parser/table_parser.h"

#include <gmock/gmock.h>

#include <algorithm>

namespace metacomm {
namespace {

using testing::HasSubstr;

// Returns the header and the rows, with "|" after each cell, or the error message.
std::string ParseToText(std::string_view contents, const std::vector<std::string>& used_names,
                        const TableFormat& format = {}) {
  try {
    const MemberTable members = ParseTable(std::string(contents), "t.csv", format, used_names).members;
    std::string text;
    for (const std::string& name : members.column_names()) text += name + '|';
    for (uint64_t row = 0; row < members.row_count(); ++row)
      text.append("\n").append(members.GetPackedRow(row));
    std::ranges::replace(text, '\0', '|');
    return text;
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), ErrorCode::kInvalidArgument);
    return error.what();
  }
}

TEST(TableParserTest, SavedFormsGiveTheCleanTable) {
  for (const char* contents : {
           "name,k,n\nLeaf River,1200.5,1.2E-03\nb,-0.25,7\n",
           "\ufeffname,k,n\r\nLeaf River,1200.5,1.2E-03\r\nb,-0.25,7",
           "name,k,n\rLeaf River,1200.5,1.2D-03\rb,-0.25,7\r",
           "name;k;n\nLeaf River;1200,5;1,2E-03\nb;-0,25;7\n",
           "sep=;\nname;k;n\nLeaf River;1.200,5;1,2d-03\nb;\u22120,25;7\n",
           "name\tk\tn\nLeaf River\t1200.5\t1.2E-03\nb\t-0.25\t7\n",
           "# name  k \t n\n  \"Leaf River\"  1200.5 1.2E-03  \n# a comment line\n  b  -0.25  7\n",
           "\"name\",\"k\",\"n\"\n\"Leaf River\",\"1,200.5\",\"1.2E-03\"\n\"b\",\"-0.25\",\"7\"\n",
           "Spring run,,\n,,\nname,k,n\nLeaf River,1200.5,1.2E-03\n,,\nb,-0.25,7\n,,\n\n",
           "name, k, n,\nLeaf River, 1200.5, 1.2E-03,\nb, -0.25, 7,\n",
           ",name,k,n\n,Leaf River,1200.5,1.2E-03\n,b,-0.25,7\n",
       }) {
    for (const std::vector<std::string>& used_names :
         {std::vector<std::string>{"name", "k", "n"}, {"K"}, {}}) {
      EXPECT_EQ(ParseToText(contents, used_names), "name|k|n|\nLeaf River|1200.5|1.2E-03|\nb|-0.25|7|")
          << contents;
    }
  }
}

TEST(TableParserTest, UsedNamesTellTheHeaderFromATitle) {
  EXPECT_EQ(ParseToText("Run 5, Leaf River\na,b\n1,2\n", {"a"}), "a|b|\n1|2|");
  EXPECT_EQ(ParseToText("Runs of basin 4\nbasin\nLeaf River\nElk\n", {"basin"}), "basin|\nLeaf River|\nElk|");
  EXPECT_EQ(ParseToText("basin\nLeaf River\nElk Creek\nFox Run\n", {"basin"}),
            "basin|\nLeaf River|\nElk Creek|\nFox Run|");
  EXPECT_EQ(ParseToText("id\t1\t2\na\t2\t1\n", {"1", "2"}), "id|1|2|\na|2|1|");
  EXPECT_EQ(ParseToText("x,y\na,b\n1,2\n", {}, {.header_line = 2}), "a|b|\n1|2|");
}

TEST(TableParserTest, CommentDoesNotReplaceTheHeader) {
  for (const char* contents :
       {"# n k\nk n\n1 2\n", "#n,k\nk,n\n1,2\n", "# seed k\nk n\n1 2\n", "# seed 42\nk,n\n1,2\n",
        "k n\n# n k\n1 2\n", "# three more words\n# k n\n1 2\n", "k,n\n\"# a, b\",\n1,2\n"}) {
    for (const std::vector<std::string>& names :
         {std::vector<std::string>{"k", "n"}, {"k", "seed"}, {"seed"}, {"1", "2"}, {}})
      EXPECT_EQ(ParseToText(contents, names), "k|n|\n1|2|") << contents << names.size();
  }
  for (const char* contents : {"# n k\n# k n\n1 2\n", "# k varies\n# n k\n1 2\n"})
    EXPECT_THAT(ParseToText(contents, {"k"}), HasSubstr("--header-line"));
  EXPECT_EQ(ParseToText("# k n\n# m s\n1 2\n", {"k"}), "k|n|\n1|2|");
}

TEST(TableParserTest, RefusesRowsWithTwoReadings) {
  for (const char* contents : {"dry,a.nc\nk,n\nwet,b.nc\n", "dry\nk\nwet\n", "a,1,\nk,n,note\nb,2,\n",
                               "k,n\n1,2\n#3,4\n", "k\nmm\n1\n2\n", "k\tn\n1.250\t1,5\n", "k;n\n1,050;1.5\n"})
    EXPECT_THAT(ParseToText(contents, {"k"}), HasSubstr(" --")) << contents;
  EXPECT_EQ(ParseToText("k,n\na,2\n#3,4\n", {"k"}, {.text_columns = {"k"}}), "k|n|\na|2|\n#3|4|");
  EXPECT_EQ(ParseToText("Title\nk n\n1 2\n", {}), "k|n|\n1|2|");
}

TEST(TableParserTest, CommentNeitherAddsNorDropsAMember) {
  EXPECT_THAT(ParseToText("# horizon\nbaseline\n2050\n", {}), HasSubstr("--header-line"));
  EXPECT_THAT(ParseToText("k\ndry\n\"# note, one\"\nwet\n", {"k"}), HasSubstr("a comment or a row"));
}

TEST(TableParserTest, TitleMayHaveANumber) {
  EXPECT_EQ(ParseToText("Experiment 12\nk n\n1 2\n", {"k"}), "k|n|\n1|2|");
  EXPECT_THAT(ParseToText("dry 12\nk n\nwet 2\n", {"k"}), HasSubstr("above the header"));
}

TEST(TableParserTest, UnusedAmbiguousColumnStaysAsWritten) {
  EXPECT_EQ(ParseToText("k\tn\n1.234\t1,5\n", {"n"}), "k|n|\n1.234|1.5|");
}

TEST(TableParserTest, TextStaysAsWritten) {
  EXPECT_EQ(
      ParseToText("id,gauge,note\n1D2,07152000,\" a \"\"b\"\",\r\nc\"\n3d4,07163000,\n", {"id", "gauge"}),
      "id|gauge|note|\n1D2|07152000| a \"b\",\nc|\n3d4|07163000||");
  EXPECT_EQ(ParseToText("a,layers\n0.5,\"1,2\"\n", {"layers"}, {.decimal_mark = '.'}), "a|layers|\n0.5|1,2|");
  EXPECT_EQ(ParseToText("color,n\n#ff0000,1\n", {"color"}), "color|n|\n#ff0000|1|");
}

TEST(TableParserTest, DecodesOtherEncodings) {
  EXPECT_EQ(ParseToText(std::string_view("\xff\xfe"
                                         "a\0\n\0\xe9\0",
                                         8),
                        {"a"}),
            "a|\n\u00e9|");
  EXPECT_EQ(ParseToText("a\n\xe9\n", {"a"}, {.encoding = "windows-1252"}), "a|\n\u00e9|");
  EXPECT_THAT(ParseToText("a\nb\n\xe9\n", {"a"}),
              testing::AllOf(HasSubstr("t.csv:3:"), HasSubstr("--table-encoding")));
}

TEST(TableParserTest, AmbiguousAndMalformedTablesNameTheCell) {
  const std::pair<const char*, const char*> cases[] = {
      {"a;b\n1;1,234\n", "t.csv:2: row 1, column 2 (b): '1,234' is ambiguous"},
      {"a;b\n1.200;2\n999;3\n", "row 1, column 1 (a): '1.200' is ambiguous"},
      {"a,b\n1,\"0,5\"\n", "'0,5' is ambiguous"},
      {"a;b\n0,5;1\n2;0.25\n", "t.csv:3: row 2, column 2 (b): '0.25' has a decimal point"},
      {"a,b\n1,2\n\n3\n", "t.csv:4: row 2, column 2 (b): the row has 1 cells"},
      {"a,b\n1,2\n3,0,5\n4,5\n", "row 2, column 3: the row has 3 cells"},
      {"a,b\n1,\n", "row 1, column 2 (b): the cell is empty"},
      {"a,b\n1,2\n2,NaN\n", "row 2, column 2 (b): 'NaN' is not a finite number"},
      {"a,b\n\"x\ny\",2\n3,\"4\n", "t.csv:4: row 2, column 2 (b): the closing quote"},
      {"a,b\nm,s\n1,2\n", "remove a row of units"},
      {"a,b\n1,2\na,b\n3,4\n", "repeats the header"},
      {"a,b\nx,2\nTotal,2\n", "row of totals"},
      {"a,b,a\n1,2,3\n", "columns 1 and 3 are both named 'a'"},
      {"1,2\n3,4\n", "found only numbers"},
      {"a,b\n", "no rows"},
      {"", "expected a header"},
  };
  for (const auto& [contents, expected_message] : cases) {
    EXPECT_THAT(ParseToText(contents, {"a", "b"}), HasSubstr(expected_message));
  }
}

TEST(TableParserTest, NeverSkipsRowsSilently) {
  EXPECT_THAT(ParseToText("x,y\nr1,1,2\nr2,3,4\nr3,5,6\n", {}), HasSubstr("--header-line"));
  EXPECT_THAT(ParseToText("1,2\nx,y\n3,4\n", {"x"}), HasSubstr("t.csv:1: this row is above the header"));
  EXPECT_EQ(ParseToText("x\n1\n2\n", {}), "x|\n1|\n2|");
}

TEST(TableParserTest, DecimalMarkResolvesDigitGroups) {
  EXPECT_EQ(ParseToText("a;b\n1;1,234\n", {"b"}, {.decimal_mark = ','}), "a|b|\n1|1.234|");
  EXPECT_EQ(ParseToText("a;b\n1;1,234\n", {"b"}, {.decimal_mark = '.'}), "a|b|\n1|1234|");
  EXPECT_EQ(ParseToText("a;b\n0,5;1,234\n", {"b"}), "a|b|\n0.5|1.234|");
}

TEST(TableParserTest, NeverJoinsAList) {
  for (const std::string cell : {"128,256", "100 200", "100 200.5", "1,234,567"}) {
    const std::string contents = "a,b\n0.5,64\n0.5,\"" + cell + "\"\n";
    const std::string expected = "a|b|\n0.5|64|\n0.5|" + cell + "|";
    EXPECT_THAT(ParseToText(contents, {"b"}), HasSubstr("row 2, column 2 (b): '" + cell + "' is ambiguous"));
    EXPECT_EQ(ParseToText(contents, {"a"}), expected);
    EXPECT_EQ(ParseToText(contents, {"b"}, {.text_columns = {"b"}}), expected);
  }
  EXPECT_EQ(ParseToText("a;b\n0.5;1 200\n0.5;2 000\n", {"b"}), "a|b|\n0.5|1200|\n0.5|2000|");
}

TEST(TableParserTest, EmptyCellNeverDropsAMember) {
  EXPECT_THAT(ParseToText("x\n1\n\"\"\n3\n", {"x"}),
              HasSubstr("t.csv:3: row 2, column 1 (x): the cell is empty"));
  EXPECT_THAT(ParseToText("x\n1\n\n3\n", {"x"}), HasSubstr("t.csv:3: a blank line"));
  EXPECT_EQ(ParseToText("\nx\r\r\n1\r\r\n3\r\r\n\n", {"x"}), "x|\n1|\n3|");
}

TEST(TableParserTest, RefusesTextThatHidesANumber) {
  for (const std::string cell : {"0.o3", "(1.5)", "1.5-", "12%"})
    EXPECT_THAT(ParseToText("a\n1\n" + cell + "\n2\n", {"a"}),
                HasSubstr("row 2, column 1 (a): '" + cell + "' is not a number"));
  EXPECT_THAT(ParseToText("a;b\n0,5;1\nauto;2\n", {"a"}),
              HasSubstr("'auto' is text in a column with decimal commas"));
  EXPECT_EQ(ParseToText("a\n1\n2\n2b\n", {"a"}, {.text_columns = {"a"}}), "a|\n1|\n2|\n2b|");
}

TEST(TableParserTest, RefusesSpreadsheetErrorsOfAnyLanguage) {
  for (const std::string cell : {"#WERT!", "#NOM?", "#NV", "#####"})
    EXPECT_THAT(ParseToText("x,y\n1,2\n" + cell + ",4\n5,6\n", {"x"}),
                HasSubstr("row 2, column 1 (x): '" + cell));
  EXPECT_THAT(ParseToText("x,y\n1,2\n#WERT!,\n5,6\n", {"x"}), HasSubstr("'#WERT!'"));
}

TEST(TableParserTest, RefusesFinalWordsBelowNumbers) {
  const char* contents = "x,y\n1,2\n3,4\nMean,3\nSD,1\n";
  for (const char* used_name : {"x", "y"})
    EXPECT_THAT(ParseToText(contents, {used_name}), HasSubstr("row 3, column 1 (x): 'Mean' is a word"));
  EXPECT_THAT(ParseToText("x,y\n1,2\n3,5\nKeskiarvo,3.5\n", {"y"}), HasSubstr("'Keskiarvo' is a word"));
  EXPECT_THAT(ParseToText("x\n1\n3\nend\n", {"x"}), HasSubstr("'end' is a word"));
  EXPECT_EQ(ParseToText(contents, {"x"}, {.text_columns = {"x"}}), "x|y|\n1|2|\n3|4|\nMean|3|\nSD|1|");
}

TEST(TableParserTest, RefusesStatisticsBelowNamedRows) {
  for (const std::string row :
       {"Average;2,3;30;7", "Summe;7;90;21", "Std. dev.:;1,53;26,5;0", ";7;90;", "Count;3;3;3\nMin;1;10;7"}) {
    const std::string contents = "n;x;y;z\na;1;10;7\nb;2;20;7\nc;4,0;60;7\n" + row;
    EXPECT_THAT(ParseToText(contents, {"x"}),
                testing::ContainsRegex("row 4, column 1 .*statistic of the rows above"));
    EXPECT_THAT(ParseToText(contents, {"x"}, {.text_columns = {"n"}}), HasSubstr("\nc|4.0|60|7|\n"));
  }
  EXPECT_THAT(ParseToText(",n,x\n0,a,1\n1,b,4\n2,mean,2.5\n", {"x"}),
              HasSubstr("row 3, column 2 (n): 'mean'"));
}

TEST(TableParserTest, RefusesStatisticsWhereverTheLabelIs) {
  for (const char* contents :
       {"n,x,y\na,1,5\nb,2,7\nc,6,9\nMean,3,7\nCV,0.88,0.28\n",
        "n,x,y\na,1,5\nmax_flow,2,7\nc,6,9\nMean,3,7\nP95,5.6,8.8\nRange,5,4\n",
        "x,y,note\n1,5,\n2,7,\n6,9,\n3,7,mean\n", "id,x,note\n1,1,\n2,2,\n3,6,\n4,9,sum\n"}) {
    EXPECT_THAT(ParseToText(contents, {"x"}), testing::ContainsRegex("row 4, .*statistic of the rows above"));
  }
}

TEST(TableParserTest, KeepsFactorLevelsAndNominalRows) {
  for (const char* contents : {"method,x\nnearest,1\nnearest,2\nmean,1\nmean,2\n",
                               "id,f,x\n1,a.nc,0.02\n2,a.nc,0.04\n3,ens_mean.nc,0.02\n4,ens_mean.nc,0.04\n",
                               "id,x\n0,a.nc\n1,b.nc\n2,c.nc\n3,ens_mean.nc\n",
                               "n,x,y\n0,0.913,1.204\n1,1.127,0.871\n2,1.018,0.969\nbase,1.0,1.0\n"}) {
    EXPECT_EQ(ParseTable(contents, "t.csv", {}, {"x"}).members.row_count(), 4) << contents;
  }
}

TEST(TableParserTest, KeepsScenariosThatAreNamedLikeStatistics) {
  for (const char* contents : {"n,x\ndry,0.7\nwet,1.6\naverage,1.0\n", "n,x\ndry,0.8\naverage,1.0\nwet,1.2\n",
                               "n,x\nmin,1\nmax,3\nmean,2\n", "n,x\na,1\nb,3\nbase,2\n",
                               "n,x,y\na,1,1\nb,3,2\nmean,2,9\n", "n,x\n0,1.25\n1,3.5\nbase,2.75\n",
                               "n,x\n10yr,40\n100yr,75\nPMF,300\n", "n,x,y\na,1,5\nb,3,5\nmax,9,5\n"}) {
    EXPECT_EQ(ParseTable(contents, "t.csv", {}, {"x"}).members.row_count(), 3) << contents;
  }
}

TEST(TableParserTest, WarnsOfTextAmongNumbers) {
  EXPECT_THAT(ParseTable("a\n1\nauto\n2\n3\n", "t.csv", {}, {"a"}).warnings,
              testing::ElementsAre(HasSubstr("row 2, column 1 (a): 'auto' is not a number")));
}

}  // namespace
}  // namespace metacomm
