// Sends a large group over a link as its difference from the last large one on that link. Otherwise each
// change would cost bytes by the square of the group's size. Not thread-safe.
#pragma once

#include "scheduler/protocol.h"

namespace ringcheck::fleet {

// Each end of a link keeps one, which begins empty.
using LastGroup = std::shared_ptr<const Group>;

// One serves all links, so that the members of a group share the work.
class GroupAbridger {
 public:
  // Gives the Assign or a Reassign.
  ToWorker abridge(const Assign& assign, LastGroup& last);

 private:
  LastGroup from_;
  LastGroup to_;
  Reassign difference_;
};

// Turns a Reassign back into its Assign, and must see every Assign too. Throws InputError if it does not fit.
void restore_group(ToWorker& message, LastGroup& last);

}  // namespace ringcheck::fleet
