#include "table/output/text/text_reader.h"

#include <gmock/gmock.h>

#include "datatype/scalar.h"

namespace metacomm {
namespace {

struct TextCase {
  const char* keys;
  std::string_view text;
  const char* expected;
};

// Returns the values as text, or the problem.
std::string ReadToText(const TextCase& text_case) {
  const OutputDeclaration declaration =
      ParseOutputDeclarations({{OutputKind::kColumn, std::string("f") + text_case.keys}}).front();
  try {
    const TypedArray array = ReadTextArray(declaration, text_case.text);
    std::string text;
    for (size_t offset = 0; offset < array.elements.size(); offset += array.format.size)
      AppendScalarText(array.format, &array.elements[offset], text += offset > 0 ? " " : "");
    return text;
  } catch (const InvalidOutput& problem) {
    return problem.what();
  }
}

void ExpectValues(std::initializer_list<TextCase> cases) {
  for (const TextCase& text_case : cases)
    EXPECT_EQ(ReadToText(text_case), text_case.expected) << text_case.text;
}

void ExpectProblems(std::initializer_list<TextCase> cases) {
  for (const TextCase& text_case : cases)
    EXPECT_THAT(ReadToText(text_case), testing::HasSubstr(text_case.expected)) << text_case.text;
}

TEST(TextReaderTest, RefusesAHeaderOfColumnNumbers) {
  ExpectProblems({{",column=2", "0,1,2\n5.5,6.5,7.5\n", "skip=1"}, {",column=2", ",0\n0,6.5\n", "skip=1"}});
  ExpectValues({{",column=2,skip=1", "0,1,2\n5.5,6.5,7.5\n", "6.5"},
                {",column=2,ragged=yes", "0,1,2\n5.5,6.5,7.5\n", "1 6.5"},
                {",column=2", "0,1,2\n5,6,7\n", "1 6"}});
}

TEST(TextReaderTest, SelectsColumns) {
  using namespace std::string_view_literals;
  ExpectValues({{",column=q", "Report\n t  Q\n 1  1.5D+01\n 2  +2.5-101\n", "15 2.5e-101"},
                {",column=2,skip=1,type=int64", "t,n\r\n1,9007199254740993\r\n", "9007199254740993"},
                {",column=2,skip=1", "t,n\r1,2.5\r", "2.5"},
                {",column=Q", "# t Q\n1 2.5\n", "2.5"},
                {",column=Q", ",Q,note,\n1,2.5,\n", "2.5"},
                {",column=flow", "\ufeffflow,time\r\n1.5,1\r\n", "1.5"},
                {",column=q", "\xff\xfeq\0\n\0002\0\n\0"sv, "2"},
                {",column=2", "# flow, m3/s\n1 2.5\n2 3.5\n", "2.5 3.5"},
                {",column=2", "2020-01-01 00:00,4\n2020-01-01 01:00,5\n", "4 5"},
                {",column=2", "2020-01-01 00:00\t2.5\n", "2.5"},
                {",column=3", "2020-01-01 00:00\t2.5\n", "2.5"}});
}

TEST(TextReaderTest, NeverReadsAnotherColumn) {
  ExpectProblems(
      {{",column=Q", "Time Q H\n2020 1 2.5 7\n2020 2 3.5 8\n", "has 4 cells on line 2, but 3 in its header"},
       {",column=Q", "Time step Q H\n1 2.5 7\n2 3.5 8\n", "has 3 cells on line 2, but 4 in its header"},
       {",column=2", "1 2 3\n4 6\n", "has 2 cells on line 2; expected 3"},
       {",column=q", "a,b\n1,2\n", "has no column 'q'"},
       {",column=q", "t,q,q\n1,2,3\n", "several columns named 'q'"},
       {",column=flow", "t,Flow,FLOW\n1,2,3\n", "several columns named 'flow'"},
       {",column=2", "Gauge 4\t2.5\n", "both tabs and spaces"},
       {",column=2", "1\t\t7\n2\t\t8\n", "empty cell"}});
}

TEST(TextReaderTest, LabelsAndCommentsDoNotChangeValues) {
  ExpectValues({{",column=Q", "#Q,x\nt,Q\n1,2\n", "2"},
                {",column=Q", "# t Q\n# s m3/s\n1 2\n# Q peaks\n3 4\n", "2 4"},
                {",column=Q", "g,Q\n\"#1\",2\n", "2"},
                {",column=Q", "g,Q\n\"12,7\",2.5\n", "2.5"},
                {",column=2", "\"2*3\",5,6\n", "5"},
                {",column=2", "2*4km 5 6\n", "5"},
                {",column=2020", "gauge,2019,2020\nElk,5,6\n", "6"},
                {",footer=2", "1\r\n2\r\n\r\nend\r\n", "1 2"}});
  ExpectProblems({{",column=Q", "# t h Q\n# Q in m3/s\n1 2 3\n", "header is ambiguous"},
                  {",column=Q", "g;Q\n1.5;1,050\n", "comma is ambiguous"},
                  {",column=1,shape=2", "2.5-100\n2.5-100\n", "ambiguous"}});
}

TEST(TextReaderTest, OverflowedFixedFieldIsNoComment) {
  ExpectProblems({{",widths=4", "  12  13\n####  14\n  15  16\n", "'####' on line 2, which may be a value"},
                  {",widths=4,column=2", "####1400\n  15  16\n", "'####' on line 1"},
                  {",widths=4:5", "  12   13\n    #####\n", "'#####' on line 2"},
                  {",widths=1", "12\n#3\n", "'#' on line 2"}});
  ExpectValues({{",widths=4", "# flows\n#\n  12  13\n#   dry\n", "12 13"},
                {",widths=4,comment=####", "#### 2020\n  12  13\n", "12 13"},
                {",widths=1", "# flows\n12\n", "1 2"}});
}

TEST(TextReaderTest, ReadsDeclaredComments) {
  ExpectValues({{",column=Q,comment=%", "% t Q\n1 2\n  % dry\n3 4\n", "2 4"},
                {",comment=!", "1\r\n! 2\r\n3\r\n", "1 3"},
                {",column=2,comment=###", "1,1.5\n###,2021\n2,2.5\n", "1.5 2.5"}});
  ExpectProblems({{",comment=!", "! a\n1\nx\n", "'x' on line 3"}});
}

TEST(TextReaderTest, SelectsColumnWithCommaInItsName) {
  ExpectValues({{R"(,column="Flow, cfs",type=float)", "t,\"Flow, cfs\"\n1,2.5\n", "2.5"},
                {R"(,column=Flow\, cfs)", "t;Flow, cfs\n1;2.5\n", "2.5"},
                {R"(,column=Pipe 12",type=float)", "t;Pipe 12\"\n1;2.5\n", "2.5"}});
}

TEST(TextReaderTest, OmitsTheFormatRowOfAnRdbFile) {
  ExpectValues({{",column=peak_va",
                 "#\n# U.S. Geological Survey\n#  peak_va    Annual peak streamflow value in cfs\n#\n"
                 "agency_cd\tpeak_va\tpeak_cd\n5s\t8s\t33s\nUSGS\t4120\t\nUSGS\t980\t2,C\n",
                 "4120 980"}});
  ExpectProblems({{",column=b", "a\tb\n5s\t8s\n1\t2\n", "'8s' on line 2"}});
}

TEST(TextReaderTest, RowsMustFitTheShape) {
  ExpectValues({{",shape=2x3", "1,2,3,4,5,6\n", "1 2 3 4 5 6"},
                {",shape=2x4", "1\n2\n3\n4\n5\n6\n7\n8\n", "1 2 3 4 5 6 7 8"},
                {",shape=2x3,ragged=yes", "1 2\n3 4\n5 6\n", "1 2 3 4 5 6"},
                {",shape=Nx2,missing=-1", "1,2,\n3,4,\n", "1 2 3 4"},
                {"", "|1|2|\n", "1 2"}});
  ExpectProblems({{",shape=2x3", "1 2\n3 4\n5 6\n", "3 rows of 2 cells"},
                  {",shape=Nx2", "1 2 3\n4 5 6\n7 8 9\n1 2 3\n", "4 rows of 3 cells"},
                  {"", ",1,2\n", "empty cell at the start"},
                  {",missing=-1", ",1,2,\n", "empty cell at the start"}});
}

TEST(TextReaderTest, DelimiterBesideEachValueIsNoCell) {
  ExpectValues({{",missing=-1", "1,2,\n", "1 2"},
                {",missing=-1,shape=3", ",1,2,\n", "-1 1 2"},
                {",missing=-1,shape=4", "\t1\n\t2\n", "1 2"},
                {",missing=-1,shape=3", "|1|2|\n", "1 2"}});
}

TEST(TextReaderTest, ReadsColumnByNumber) {
  ExpectValues({{",column=2", "\"#\",\"Q\"\n1,2.5\n", "2.5"},
                {",column=2", "\"# time\",\"Q\"\n0.5,2.5\n", "2.5"},
                {",column=2", "\"#1\",1.5\n\"#2\",2.5\n", "1.5 2.5"},
                {",column=2,shape=2", "1 2.5-100\n2 1.5\n", "2.5e-100 1.5"}});
  ExpectProblems({{",column=02", "day,01,02\nMon,5,6\n", "column=3,skip=1"},
                  {",column=1,shape=2", "2.5-100\n2.5 -99\n", "expected 1"}});
}

TEST(TextReaderTest, NeitherAddsNorDropsARow) {
  ExpectValues({{",column=q,footer=2", "t,q\n1,2\n\nTotal,2\nend\n\n", "2"},
                {",column=q,ragged=yes", "t,q\n1,2\nTotal,2\n", "2 2"}});
  ExpectProblems({{",column=q", "t,q\n1,2\nTotal,2\n", "'Total' on line 3, which marks a row of totals"},
                  {"", "#DIV/0!,1.5\n2,3.5\n", "'#DIV/0!' on line 1"}});
}

TEST(TextReaderTest, RefusesWordAmongNumericRowLabels) {
  ExpectValues({{",column=Q", "gauge Q\nElk 1.5\nFox 2.5\n", "1.5 2.5"},
                {",column=Q,footer=1", "n Q\n1 1.5\nSum 1.5\n", "1.5"}});
  ExpectProblems({{",column=Q", "n Q\n1 1.5\n2 2.5\nSum 4.0\n", "'Sum' on line 4"},
                  {",column=Q", "day Q\n2020-01-01 1.5\nMittel 1.5\n2020-02-01 2\n", "'Mittel' on line 3"},
                  {",column=Q", "n Q\nMean 2\n1 1.5\n2 2.5\n", "an earlier row starts with a word"},
                  {"", "#WERT!,1.5\n2,3.5\n", "'#WERT!' on line 1"}});
}

TEST(TextReaderTest, RefusesStatisticBelowNamedRows) {
  ExpectValues({{",column=v", "name v\nNSE 0.8\nKGE 0.6\nmean 31.5\n", "0.8 0.6 31.5"},
                {",column=v", "name v\nmin 1\nmax 3\nmean 2\n", "1 3 2"},
                {",column=Q,ragged=yes", "gauge Q\nElk 1.5\nFox 2.5\nAverage 2.0\n", "1.5 2.5 2"}});
  ExpectProblems({{",column=Q", "gauge Q\nElk 1.5\nFox 2.5\nAverage 2.0\n", "'Average' on line 4"},
                  {",column=Q", "Pegel;Q\nElk;1,5\nFox;2,25\nSumme;3,75\n", "'Summe' on line 4"}});
}

TEST(TextReaderTest, RefusesTruncatedFinalNumber) {
  ExpectValues({{"", "1.50\n2.25\n3.75", "1.5 2.25 3.75"},
                {"", "1.25\n2.75\n3.5", "1.25 2.75 3.5"},
                {"", "1.0\n2.0\n0", "1 2 0"},
                {"", "1.50\n2.25\n3.7\n", "1.5 2.25 3.7"}});
  ExpectProblems({{",shape=3", "1.50\n2.25\n3.7", "is incomplete"},
                  {",column=q", "t,q\r\n1,1.50\r\n2,2.25\r\n3,3", "is incomplete"},
                  {"", " 0.150E+01\n 0.225E+01\n 0.375E+0", "is incomplete"}});
}

TEST(TextReaderTest, CommaHasOneMeaning) {
  ExpectValues({{",column=2", "01.01.2020\t2,5\n02.01.2020\t3,125\n", "2.5 3.125"},
                {",column=q", "t;q\n1;1.200,5\n", "1200.5"},
                {",column=q", "t q\n1 4,25\n", "4.25"},
                {",column=2,decimal=comma", "1 4,25\n2 0,75\n", "4.25 0.75"},
                {",column=2,decimal=point,delimiter=space", "1 1,234\n", "1234"},
                {",column=2", "1,25\n2,75\n", "25 75"},
                {",delimiter=comma", "1,25\n2,75\n", "1 25 2 75"},
                {"", "1,2.5\n2, 7.5\n", "1 2.5 2 7.5"}});
  ExpectProblems({{",column=2", "1 4,25\n2 0,75\n", "'4,25' on line 1, whose comma is ambiguous"},
                  {"", "4,25\n0,75\n", "comma is ambiguous"},
                  {"", "4,25, 0,75\n", "comma is ambiguous"},
                  {",column=2", "1 1,234.5\n2 2,000.5\n", "comma is ambiguous"},
                  {",column=q", "t;q\n1;1,234\n", "comma is ambiguous"},
                  {",column=q", "t;q\n1;100 200\n", "one number or several"},
                  {",column=q", "t;q\n1;1,5\n2;2.5\n", "has both '2.5' on line 3 and '1,5' on line 2"}});
}

TEST(TextReaderTest, EmptyCellsKeepTheirPosition) {
  ExpectValues({{",column=flow,missing=nan", "flow\n1.5\n\"\"\n3.5\n", "1.5 nan 3.5"},
                {",shape=Nx3,missing=-1", "1,2,\n3,4,5\n,,\n", "1 2 -1 3 4 5 -1 -1 -1"},
                {",shape=Nx3,missing=-1", "1,2,\n3,4,\n", "1 2 -1 3 4 -1"},
                {",column=2,missing=-1,type=int32", "1 NA\n2 7\n", "-1 7"},
                {"", "1,2,3,\n4,5,6,\n", "1 2 3 4 5 6"},
                {",shape=2", "1\n\n2\n", "1 2"}});
  ExpectProblems({{",column=flow", "flow\n1.5\n\"\"\n3.5\n", "on line 3; declare missing=nan"},
                  {",column=flow", "flow\n1.5\n\n3.5\n", "empty line above line 4"},
                  {"", "1.5\n\n3.5\n", "empty line above line 3"},
                  {"", "1,2,\n3,4,5\n", "empty cell"},
                  {"", "1\t\t3\n4\t5\t6\n", "empty cell"}});
}

TEST(TextReaderTest, RowsAreEquallyLongOrWrapRegularly) {
  ExpectValues({{"", "1 2 3\n4\n", "1 2 3 4"},
                {",shape=Nx4", "1 2 3\n4\n5 6 7\n8\n", "1 2 3 4 5 6 7 8"},
                {",ragged=yes", "1\n2 3\n", "1 2 3"},
                {",shape=3", "1\n2 3\n", "1 2 3"}});
  ExpectProblems({{"", "1 2 3\n4 5\n6 7 8\n", "has 2 cells on line 2, but 3"},
                  {",shape=Nx3", "1 2 3\n4 5\n6 7 8 9\n", "on line 3"},
                  {",shape=Nx3", "1 2 3\n4\n1 2 3\n4\n1 2 3\n4\n", "on line 2"},
                  {"", "   12   1310014   15\n   16   17   18   19\n", "on line 2"},
                  {"", "   16   17   18   19\n   12   1310014   15\n", "on line 2"}});
}

TEST(TextReaderTest, PointAmongIntegersIsAmbiguousBetweenSemicolons) {
  ExpectProblems(
      {{",column=Q", "t;Q\n1;950\n2;1.200\n", "'1.200' on line 3"}, {"", "1.200;950\n", "decimal=point"}});
  ExpectValues({{",column=Q,decimal=comma", "t;Q\n1;950\n2;1.200\n", "950 1200"},
                {",column=Q,decimal=point", "t;Q\n1;950\n2;1.200\n", "950 1.2"},
                {",column=Q", "t;Q\n0.5;950\n2;1.200\n", "950 1.2"},
                {",column=Q", "t;Q\n1;9500\n2;1.200\n", "9500 1.2"},
                {",column=2", "1;0\n2;1.234\n3;12.345\n", "0 1.234 12.345"},
                {"", "1;1.200\n2;3.400\n", "1 1.2 2 3.4"}});
}

TEST(TextReaderTest, MissingTextMayBeANumber) {
  ExpectValues({{",missing=-999,missing_text=-888:inf", "1 -888 -888.00 Infinity\n", "1 -999 -999 -999"}});
}

// No long double holds these, as that of ppc32 does not hold 1e-400.
TEST(TextReaderTest, UnderflowDoesNotDependOnTheRangeOfLongDouble) {
  ExpectValues({{",type=double", "1e-5000 -1D-5000\n", "0 -0"}});
  ExpectProblems({{",type=double", "1e5000\n", "expected a number"}});
}

TEST(TextReaderTest, ReadsFortranOutput) {
  ExpectValues({{"", " 3*0.0 1.5\n 2\n", "0 0 0 1.5 2"},
                {",column=3", "2*1 5\n1 2 6\n", "5 6"},
                {"", " -0.1250E+01-0.2500E+01\n", "-1.25 -2.5"},
                {",column=2", " 1.5-2.5 7\n 1.5 2.5 8\n", "-2.5 2.5"},
                {"", "    1   12.5 -99\n    2   12.5-100\n", "1 12.5 -99 2 12.5 -100"},
                {"", " 0.125E+01 0.250-100-0.500+101\n", "1.25 2.5e-101 -5e+100"},
                {",shape=scalar", "2.5-100\n", "2.5e-100"},
                {",widths=5", "   12   1310014   15\n", "12 13 10014 15"},
                {",widths=4:4", " 2.5-100\n", "2.5 -100"}});
  ExpectProblems({{"", "2.5-100\n", "two numbers, or one with an exponent"},
                  {"", "12.513.5\n", "has '12.513.5' on line 1"},
                  {"", "2020-10\n", "has '2020-10'"},
                  {",skip=1", "x\n1\n*****\n", "has '*****' on line 3"},
                  {"", "4000000000*1\n", "repeat counts may give"}});
}

TEST(TextReaderTest, DefaultTypeLosesNoDigit) {
  ExpectValues(
      {{"", "0.1 0.10000000000000001 1.000000000000000056e-01 0.1000000000000000000", "0.1 0.1 0.1 0.1"},
       {"", "5e-324 5.684341886080802e-14 0e-400 nan", "5e-324 5.684341886080802e-14 0 nan"},
       {",type=double", "9007199254740993 1e-400", "9007199254740992 0"},
       {",type=long_double", "9007199254740993", "9007199254740993"},
       {",type=float", "1.0e-50 -1.0-101", "0 -0"}});
  ExpectProblems({{"", "9007199254740993", "'9007199254740993' on line 1, which a double cannot hold"},
                  {"", "1e-400", "'1e-400'"},
                  {"", "1.2345e-322", "cannot hold"},
                  {"", "0.333333333333333333333333333333", "cannot hold"},
                  {",type=float", "1e50", "expected a number of type float"},
                  {",type=int32", "4294967296", "expected a number of type int32"}});
}

TEST(TextReaderTest, BlocksAreJoinedOnlyUnderEqualHeaders) {
  ExpectValues({{",column=Q", "# time Q\n1 5\n# time Q\n2 6\n", "5 6"},
                {",column=Q", "# time Q\n1 5\n# gate opens\n2 6\n# time 3\n3 7\n", "5 6 7"}});
  ExpectProblems({{",column=Q", "# time Q\n1 5\n2 6\n# time H\n1 7\n", "another header on line 4"},
                  {",column=Q", "# time Q\n1 5\n2 6\n# Q time\n7 3\n", "another header on line 4"}});
}

TEST(TextReaderTest, DeclarationSettlesTextWithTwoExactReadings) {
  ExpectValues({{"", "1310014\n1410015\n", "1310014 1410015"},
                {",widths=2:5", "1310014\n1410015\n", "13 10014 14 10015"},
                {"", "1.5,2.5,\n3.5,4.5,\n", "1.5 2.5 3.5 4.5"},
                {",shape=Nx3,missing=-1", "1.5,2.5,\n3.5,4.5,\n", "1.5 2.5 -1 3.5 4.5 -1"}});
}

TEST(TextReaderTest, RefusesColumnThatNamesAndValuesWithSpacesShift) {
  ExpectValues({{",column=Q", "Date Time   Q\n2020-05-01 06:00   1.5\n", "1.5"},
                {",column=Q", "Time (UTC)   Q\n2020-05-01 06:00   1.5\n", "1.5"},
                {",column=Q", "t Q H\n   1.000   2.500 -3.000\n", "2.5"},
                {",column=Q", "t  Q H\n1 2.5  3\n2  3.5  4\n", "2.5 3.5"},
                {",column=Q,delimiter=space", "t  Q H\n1 2.5  3\n", "2.5"},
                {",column=4,skip=1", "Time  H  Q (m3/s)\n2020-05-01 06:00  9.5  1.5\n", "1.5"}});
  ExpectProblems({{",column=Q", "Time  H  Q (m3/s)\n2020-05-01 06:00  9.5  1.5\n", "'Q' is ambiguous"},
                  {",column=Q", "# Gauge  H  Q  Peak time\nElk River  9.5  1.5  3\n", "'Q' is ambiguous"}});
}

TEST(TextReaderTest, AlignmentMustHoldInEveryRow) {
  ExpectValues({{",column=Flow", "   °C Flow    H    V\n    1    2    3 4567\n", "2"},
                {",column=Flow", "  °C Flow    H    V\n    1    2    3 4567\n", "2"},
                {",column=Flow", "Name  Flow    H    V\nElk      2    3 4567\n", "2"}});
  ExpectProblems(
      {{",column=Stage", "Timestamp  Rain  Stage  Flow (m3/s)\n2020-05-01 06:00  0.25  1.50  12.50\n",
        "'Stage' is ambiguous"},
       {",column=Flow", "    t Flow    H    V\n    1    2    3 4567\n1  2  3 4\n", "'Flow' is ambiguous"}});
}

TEST(TextReaderTest, RefusesLineThatMayStartWithAnOverflow) {
  ExpectValues({{",column=2", "##,7154500\n100,1.5\n", "1.5"},
                {",column=2,comment=##", "##,7154500\n1,1.5\n", "1.5"},
                {",column=2,comment=###", "1 1.5\n### 2020\n####\n2 2.5\n", "1.5 2.5"},
                {",column=Q", "V,Q\n1,1.5\n###,notes\n#,7\n", "1.5"},
                {",column=2,skip=1", "###,7154500\n1,1.5\n", "1.5"},
                {",column=2", "1 1.5\n##\tafter 12 steps\n", "1.5"}});
  ExpectProblems({{",column=Q", "V;Q\n1;1,5\n####;90,5\n", "'####' on line 3"},
                  {",column=Q", "V\tQ\n1\t1.5\n####\t90.5\n", "'####' on line 3"},
                  {",column=Q", "   V ,    Q\n   1 ,  1.5\n#### , 90.5\n", "on line 3, which may be a value"},
                  {",column=2", "##,7154500\n1,1.5\n", "'##' on line 1"},
                  {",column=Q", "V,Q\n99,1.5\n##,90.5\n", "'##' on line 3"},
                  {",column=2,ragged=yes", "###,7154500\n1,1.5\n", "omit it with skip"}});
}

TEST(TextReaderTest, RefusesCommentThatHasTheFormOfARow) {
  ExpectProblems({{",column=Q", "Q\n1.0\n####\n3.0\n", "'####' on line 3, which may be a value"},
                  {",column=Q", "Q\n####\n3.0\n", "declare comment=####"},
                  {",column=Q", "Q\n####\n", "'####' on line 2"},
                  {",column=Q", "Q\r\n10\r\n##\r\n", "'##' on line 3"},
                  {",column=1", "#### 3.0\n1.0 2.0\n", "'####' on line 1"},
                  {",column=2", "1 1.5\n### 2020\n2 2.5\n", "'###' on line 2"},
                  {",column=3", "1 Elk 1.5\n#### Fox 2.5\n", "'####' on line 2"},
                  {",column=2", "1 1.5 ok\n#### 2.5 high\n", "'####' on line 2"},
                  {",column=2", "1,1.5\n####,####\n", "'####' on line 2"},
                  {",column=2,missing=nan", "1,1.5\n####,\n", "'####' on line 2"},
                  {",column=2", "   1.0   2.0\n######1234.5\n", "'######' on line 2"},
                  {",column=2", "   1.0   2.0\n############\n", "'############' on line 2"},
                  {",skip=1", "x\n1.0\n####\n# gate opens\n####\n2.0\n", "'####' on line 3"},
                  {"", "1.0 2.0 3.0\n####\n", "'####' on line 2"},
                  {",ragged=yes", "1.0\n#### 2.0 3.0\n4.0\n", "'####' on line 2"}});
}

TEST(TextReaderTest, OmitsCommentThatCannotBeARow) {
  ExpectValues({{",column=Q", "Q\n1.5\n#\n# 7\n## dry year\n3.5\n", "1.5 3.5"},
                {",column=Q", "####\nQ\n1.5\n", "1.5"},
                {",column=Q", "######\n# Q\n######\n1.5\n", "1.5"},
                {"", "######\n# Model 1\n######\n1.5\n", "1.5"},
                {",column=1", "### t Q\n1 1.5\n### t Q\n2 2.5\n", "1 2"},
                {",column=2", "1 1.5\n########\n2 2.5\n########\n", "1.5 2.5"},
                {",column=3", "1 1 1.5\n### Block 2\n### 2020\n2 1 2.5\n", "1.5 2.5"},
                {",column=2", "Elk 1.5\n### 2020\nElk 2.5\n", "1.5 2.5"},
                {"", "1 2\n########\n3 4\n", "1 2 3 4"},
                {",shape=2", "1.5\n####\n3.5\n", "1.5 3.5"},
                {",comment=###", "1.5\n####\n3.5\n", "1.5 3.5"}});
}

TEST(TextReaderTest, ReadsRdbFileWithCodesAndWords) {
  const std::string_view text =
      "# USGS\nagency_cd\tpeak_va\tpeak_cd\tgage_ht\tflow\n5s\t8s\t33s\t8s\t14n\n"
      "USGS\t460000\t2,7\t2.125\t1230\nUSGS\t484000\t\t1.250\tIce\nUSGS\t980\t5\t3\t99.5\n";
  ExpectValues({{",column=peak_va", text, "460000 484000 980"},
                {",column=2,skip=3", text, "460000 484000 980"},
                {",column=gage_ht", text, "2.125 1.25 3"},
                {",column=flow,missing=nan,missing_text=Eqp:Ice", text, "1230 nan 99.5"}});
  ExpectProblems({{",column=flow", text, "declare missing=nan,missing_text=Ice"},
                  {",column=flow,missing=-1", text, "declare missing_text=Ice"},
                  {",column=flow,missing=-1,missing_text=Eqp", text, "declare missing_text=Eqp:Ice"},
                  {",column=2", text, "if that line is a header, declare skip=3"},
                  {",column=2,skip=1", "x\nt,Q\n1,2\n", "if that line is a header, declare skip=2"}});
}

}  // namespace
}  // namespace metacomm
