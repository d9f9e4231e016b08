# Each scenario file again, in virtual time, where its verdict is the same at every run.
add_executable(drill_twin)
add_folders(drill_twin ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(drill_twin PRIVATE ff_lab ff_sim CLI11::CLI11)

foreach(scenario ${scenarios})
  cmake_path(GET scenario STEM name)
  add_test(NAME twin.${name} COMMAND drill_twin ${scenario})
  set_tests_properties(twin.${name} PROPERTIES LABELS sim TIMEOUT 600)
endforeach()
add_test(NAME twin.cases COMMAND ${pytest} -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/test_cases.py)
set_tests_properties(twin.cases PROPERTIES LABELS sim TIMEOUT 600 ENVIRONMENT DRILL_TWIN=$<TARGET_FILE:drill_twin>)
add_test(NAME twin.split_waits COMMAND ${pytest} ${CMAKE_CURRENT_SOURCE_DIR}/test_split_waits.py)
set_tests_properties(twin.split_waits PROPERTIES LABELS sim TIMEOUT 600 ENVIRONMENT DRILL_TWIN=$<TARGET_FILE:drill_twin>)
