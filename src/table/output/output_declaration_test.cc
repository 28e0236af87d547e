#include "table/output/output_declaration.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

TEST(OutputDeclarationTest, RefusesInvalidDeclarations) {
  for (const char* text :
       {"f,format=raw", "/f,type=int", "a/../../f,type=int", "f,type=int,shape=0", "f,type=int,column=1",
        "stdout=f,type=int", "a b=f,type=int", ",type=int", "f,format=npy,variable=v",
        "f,type=int,missing=0.5", "f,missing=none", "f,precision=0", "f,precision=nan",
        "f,type=int,precision=1", "f,type=int,records=2:1", "f,type=int,row_header=4"}) {
    EXPECT_THROW(ParseOutputDeclarations({{OutputKind::kArray, text}}), Error) << text;
  }
}

TEST(OutputDeclarationTest, DerivesTheName) {
  EXPECT_EQ(ParseOutputDeclarations({{OutputKind::kArray, "out.nc,variable=q_sim"}})[0].name, "q_sim");
  EXPECT_EQ(ParseOutputDeclarations({{OutputKind::kColumn, "out.txt,column=2"}})[0].name, "out_txt");
  EXPECT_EQ(ParseOutputDeclarations({{OutputKind::kFile, "maps/"}})[0].name, "maps");
}

}  // namespace
}  // namespace metacomm
