// How far an agent's table has got, kept in the machine's shared memory, where no backup or snapshot of
// state_dir reaches. An older table would deny the flows that have opened since, and they would be given to
// other hosts.
#pragma once

#include <optional>
#include <string>

#include "io/descriptor.h"
#include "io/mapping.h"

namespace ff {

class TableWitness {
 public:
  // Throws std::system_error. It also removes the witnesses that no table needs any more.
  static TableWitness create();
  static std::optional<TableWitness> find(const std::string& name);
  // Its host has stopped for good, and will deny nothing, however old it is.
  static bool is_needless_for(Bytes table);

  const std::string& name() const { return name_; }
  bool has_seen_later_than(Bytes table) const;
  // Throws if an older table has been written over this one.
  void follow(Bytes table);
  // The table has been wiped, and may get the same id again from an etcd that was restored.
  void forget_holds();

 private:
  struct Progress;

  TableWitness(std::string name, Descriptor file);
  static void remove_needless();
  Progress& seen() const;

  std::string name_;
  Descriptor file_;  // Its shared lock shows that it is in use.
  Mapping mapping_;
};

}  // namespace ff
