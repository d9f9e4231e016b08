# Most of a file's compile time goes on headers that its neighbours include too. So each folder is compiled as one
# unit, on top of precompiled library headers. The preset `edit` turns both off; see journal/quick-build.md.

# add_folders(TARGET dir...): gives the target every .cc file under the folders, as one unit a folder.
function(add_folders target)
  list(TRANSFORM ARGN APPEND "/*.cc" OUTPUT_VARIABLE patterns)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${patterns})
  target_sources(${target} PRIVATE ${sources})
  set_target_properties(${target} PROPERTIES UNITY_BUILD ${FLOWFABRIC_UNITS} UNITY_BUILD_MODE GROUP)
  foreach(source ${sources})
    cmake_path(GET source PARENT_PATH folder)
    cmake_path(GET folder FILENAME group)
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
  endforeach()
endfunction()

# add_layer(NAME FOLDERS dir... USES target...): a static library of every .cc file under the folders.
function(add_layer name)
  cmake_parse_arguments(arg "" "" "FOLDERS;USES" ${ARGN})
  add_library(${name} STATIC)
  add_folders(${name} ${arg_FOLDERS})
  target_link_libraries(${name} PUBLIC ${arg_USES})
endfunction()

# The library headers that nearly every file includes. A target names these, and its own, to precompile.
set(common_headers <algorithm> <chrono> <deque> <functional> <map> <memory> <optional> <ranges> <set> <span> <variant>
                   <vector> <absl/container/btree_map.h> <absl/container/flat_hash_map.h>
                   <absl/container/flat_hash_set.h> <fmt/format.h>)
