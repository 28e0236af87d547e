#include "wire/membership.h"

namespace metacomm {

Membership Membership::Merge(const Membership& other) {
  Membership news;
  for (const auto set : {&Membership::joined, &Membership::finalized, &Membership::dead}) {
    news.*set = (other.*set).Subtract(this->*set);
    (this->*set).Insert(news.*set);
  }
  if (!abort) news.abort = abort = other.abort;
  return news;
}

}  // namespace metacomm
