# They mostly wait, and the cost starts them first, beside the other tests.
file(GLOB files CONFIGURE_DEPENDS test_*.py)
foreach(file ${files})
  string(REGEX REPLACE ".*/test_(.*)\\.py" "control.\\1" name ${file})
  add_test(NAME ${name} COMMAND ${pytest} ${file})
  set_tests_properties(${name} PROPERTIES ENVIRONMENT FLOWFABRIC=$<TARGET_FILE:flowfabric> LABELS kernel
                                          PROCESSORS 2 COST 100)
endforeach()
has_strict_form(control.handover)

add_executable(membership_scale ${PROJECT_SOURCE_DIR}/experiments/membership_scale.cc fixtures.cc)
target_link_libraries(membership_scale PRIVATE ff_control)
target_include_directories(membership_scale PRIVATE ${PROJECT_SOURCE_DIR})
