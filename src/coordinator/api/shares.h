// How users share a coordinator. One rule serves for threads and for bytes: a user may take more only while
// holding less than is free. So one user alone gets half, and a newcomer finds some left. Not thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>

namespace ringcheck::coordinator {

// Turns at one kind of work. A free one goes to the user who holds the fewest, and then to the one who has
// had none for longest.
class Turns {
 public:
  explicit Turns(size_t count) : free_(count) {}

  // Calls `start` when the turn comes, which may be at once. Gives a place for leave().
  uint64_t join(const std::string& user, std::function<void()> start);
  // False if the turn has come already.
  bool leave(const std::string& user, uint64_t place);
  // Call it once for each turn that has come.
  void give_back(const std::string& user);

 private:
  struct User {
    size_t held = 0;
    uint64_t last_turn = 0;
    std::map<uint64_t, std::function<void()>> waiting;
  };

  void hand_out();

  size_t free_;
  uint64_t clock_ = 0;
  std::map<std::string, User> users_;
};

// An amount that each user holds, such as bytes.
class Holdings {
 public:
  Holdings(uint64_t of_user, uint64_t of_all) : of_user_(of_user), of_all_(of_all) {}

  uint64_t held(const std::string& user) const;
  bool has_room(const std::string& user) const;

  // Counts as the user's for as long as it lives. It may pass the limits, so ask has_room() first.
  class Share {
   public:
    Share(Holdings& all, const std::string& user, uint64_t amount) : all_(all), held_(all.held_[user]) {
      resize(amount);
    }
    ~Share() { resize(0); }
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;

    void resize(uint64_t amount);

   private:
    Holdings& all_;
    uint64_t& held_;
    uint64_t amount_ = 0;
  };

 private:
  const uint64_t of_user_;
  const uint64_t of_all_;
  uint64_t total_ = 0;
  std::map<std::string, uint64_t> held_;
};

}  // namespace ringcheck::coordinator
