// Turns whatever stops a member of a proof into a Setback.
#pragma once

#include <cstdint>
#include <new>
#include <optional>

#include "base/failed_check.h"
#include "search/proof/setback.h"
#include "shard/shard.h"

namespace ringcheck::search {

// After more, the search ends as unsound.
inline constexpr uint32_t kMostFailedChecks = 3;

struct Mishap {
  Setback setback;
  bool is_of_machine = false;  // The member's own memory or code has failed.
  bool is_of_disk = false;     // It cannot read what it moved there. That counts as a lack of room.
};

std::optional<Mishap> attempt(const auto& act, const char* no_room) {
  try {
    act();
    return std::nullopt;
  } catch (const Setback& setback) {
    return Mishap{setback};
  } catch (const FailedCheck& error) {
    return Mishap{.setback = {Setback::kFailedCheck, error.what()}, .is_of_machine = true};
  } catch (const ScratchError& error) {
    return Mishap{.setback = {Setback::kNoRoom, error.what()}, .is_of_disk = true};
  } catch (const std::bad_alloc&) {
    return Mishap{{Setback::kNoRoom, no_room}};
  }
}

}  // namespace ringcheck::search
