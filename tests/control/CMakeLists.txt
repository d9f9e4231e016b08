# They mostly wait, and the cost starts them first, beside the other tests.
add_test(NAME operations COMMAND ${pytest} ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(operations PROPERTIES ENVIRONMENT FLOWFABRIC=$<TARGET_FILE:flowfabric> LABELS kernel
                                           PROCESSORS 2 COST 100)

add_executable(membership_scale ${PROJECT_SOURCE_DIR}/experiments/membership_scale.cc fixtures.cc)
target_link_libraries(membership_scale PRIVATE ff_control)
target_include_directories(membership_scale PRIVATE ${PROJECT_SOURCE_DIR})
