add_test(NAME package COMMAND ${pytest} ${CMAKE_CURRENT_SOURCE_DIR}/test_package.py)
set_tests_properties(package PROPERTIES LABELS package PROCESSORS ${drill_cores} ENVIRONMENT BUILD_DIR=${PROJECT_BINARY_DIR})

add_test(NAME kernel.deployment COMMAND ${pytest} ${CMAKE_CURRENT_SOURCE_DIR}/test_deployment.py)
set_tests_properties(kernel.deployment PROPERTIES LABELS kernel PROCESSORS ${fabric_cores} TIMEOUT 300
                                                  COST 30 ENVIRONMENT BUILD_DIR=${PROJECT_BINARY_DIR})
has_strict_form(kernel.deployment)
