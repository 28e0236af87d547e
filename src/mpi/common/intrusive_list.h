// A doubly linked list of objects that hold their own links, so that it never allocates.
#pragma once

namespace metacomm::mpi {

template <typename Element>
struct ListLinks {
  Element* previous = nullptr;
  Element* next = nullptr;
};

// It does not own its elements, which must not move while they are in it.
template <typename Element, ListLinks<Element> Element::* kLinks>
class IntrusiveList {
 public:
  // Null if the list is empty.
  Element* front() const { return front_; }

  // Returns the first element for which `is_match` is true, or null.
  template <typename Predicate>
  Element* Find(const Predicate& is_match) const {
    Element* element = front_;
    while (element != nullptr && !is_match(*element)) element = (element->*kLinks).next;
    return element;
  }

  void PushBack(Element& element) {
    element.*kLinks = {back_, nullptr};
    (back_ != nullptr ? (back_->*kLinks).next : front_) = &element;
    back_ = &element;
  }

  void Remove(Element& element) {
    const auto [previous, next] = element.*kLinks;
    (previous != nullptr ? (previous->*kLinks).next : front_) = next;
    (next != nullptr ? (next->*kLinks).previous : back_) = previous;
  }

 private:
  Element* front_ = nullptr;
  Element* back_ = nullptr;
};

}  // namespace metacomm::mpi
