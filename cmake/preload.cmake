# The library with which a drill steps and slows its processes' clocks. The program carries it inside itself.
file(GLOB preload_sources CONFIGURE_DEPENDS lab/fleet/preload/*.cxx)
add_library(preload MODULE ${preload_sources})
target_include_directories(preload PRIVATE .)
target_compile_options(preload PRIVATE -fno-sanitize=all -ftls-model=initial-exec -U_FORTIFY_SOURCE)
target_link_options(preload PRIVATE -fno-sanitize=all -s)
add_dependencies(ff_lab preload)
set(preload_file ${PROJECT_BINARY_DIR}/libpreload.so)
set_source_files_properties(lab/fleet/preloading.cc PROPERTIES
  COMPILE_DEFINITIONS PRELOAD_FILE="${preload_file}"
  COMPILE_OPTIONS -fno-lto
  OBJECT_DEPENDS ${preload_file})
