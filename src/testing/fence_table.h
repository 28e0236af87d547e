// The tokens of fences in memory.
#pragma once

#include "ensemble/observer/unit_fence.h"

namespace metacomm {

class FenceTable : public FenceStore {
 public:
  std::optional<FenceToken> ReadToken(const FenceKey& key) override {
    const auto entry = tokens_.find(key);
    return entry != tokens_.end() ? std::optional(entry->second) : std::nullopt;
  }
  Creation CreateToken(const FenceKey& key, const FenceToken& token) override {
    return tokens_.try_emplace(key, token).second ? Creation::kCreated : Creation::kExists;
  }
  void ReplaceToken(const FenceKey& key, const FenceToken& token) override { tokens_[key] = token; }
  void RemoveToken(const FenceKey& key) override { tokens_.erase(key); }

  size_t size() const { return tokens_.size(); }

 private:
  std::map<FenceKey, FenceToken> tokens_;
};

}  // namespace metacomm
