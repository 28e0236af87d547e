/* Conformance: info objects, error codes, the attributes and contents of datatypes, and the names of MPI-1.
 */
#include "check.h"

static void test_info(void) {
  MPI_Info info, copy;
  char text[MPI_MAX_INFO_KEY + 1];
  int count, flag;
  MPI_Info_create(&info);
  MPI_Info_set(info, "basin", "old");
  MPI_Info_set(info, "gauge", "7");
  MPI_Info_set(info, "basin", "cimarron");
  MPI_Info_dup(info, &copy);
  MPI_Info_delete(info, "basin");
  MPI_Info_get_nkeys(info, &count);
  MPI_Info_get_nthkey(info, 0, text);
  CHECK(count == 1 && strcmp(text, "gauge") == 0);
  MPI_Info_get_valuelen(copy, "basin", &count, &flag);
  MPI_Info_get(copy, "basin", count, text, &flag);
  CHECK(flag && count == 8 && strcmp(text, "cimarron") == 0);
  MPI_Info_get(info, "basin", count, text, &flag);
  CHECK(!flag && get_error_class(MPI_Info_delete(info, "basin")) == MPI_ERR_INFO_NOKEY);
  MPI_Info_free(&info);
  CHECK(info == MPI_INFO_NULL);
}

static void test_error_codes(void) {
  int error_class, code, length, flag, *last_code;
  char text[MPI_MAX_ERROR_STRING];
  MPI_Add_error_class(&error_class);
  MPI_Add_error_code(error_class, &code);
  MPI_Add_error_string(code, "the river is dry");
  MPI_Error_string(code, text, &length);
  MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_LASTUSEDCODE, &last_code, &flag);
  CHECK(get_error_class(code) == error_class && strcmp(text, "the river is dry") == 0);
  CHECK(flag && *last_code >= error_class && error_class > MPI_ERR_LASTCODE);
}

static int count_deletion(MPI_Datatype type, int key, void* value, void* count) {
  (void)type, (void)key, (void)value;
  ++*(int*)count;
  return MPI_SUCCESS;
}

static void test_datatype_attributes_and_contents(void) {
  MPI_Datatype vector, copy, parts[1];
  int key, deletion_count = 0, flag, *value, counts[3], combiner, integers[3];
  MPI_Aint addresses[1];
  MPI_Type_vector(2, 3, 5, MPI_DOUBLE, &vector);
  MPI_Type_create_keyval(MPI_TYPE_DUP_FN, count_deletion, &key, &deletion_count);
  MPI_Type_set_attr(vector, key, &rank);
  MPI_Type_dup(vector, &copy);
  MPI_Type_get_attr(copy, key, &value, &flag);
  CHECK(flag && value == &rank);
  MPI_Type_delete_attr(vector, key);
  MPI_Type_free(&vector);
  MPI_Type_get_envelope(copy, &counts[0], &counts[1], &counts[2], &combiner);
  CHECK(combiner == MPI_COMBINER_DUP && counts[0] == 0 && counts[1] == 0 && counts[2] == 1);
  MPI_Type_get_contents(copy, 0, 0, 1, integers, addresses, &vector);
  MPI_Type_get_contents(vector, 3, 0, 1, integers, addresses, parts);
  CHECK(integers[0] == 2 && integers[1] == 3 && integers[2] == 5 && parts[0] == MPI_DOUBLE);
  MPI_Type_free(&vector);
  MPI_Type_free(&copy);
  CHECK(deletion_count == 2);
  MPI_Type_get_envelope(MPI_FLOAT, &counts[0], &counts[1], &counts[2], &combiner);
  CHECK(combiner == MPI_COMBINER_NAMED);
}

static void test_older_names(void) {
  int lengths[] = {1, 1, 1}, key, flag, *value;
  MPI_Aint displacements[] = {-4, 0, 20}, lower_bound, upper_bound;
  MPI_Datatype types[] = {MPI_LB, MPI_INT, MPI_UB}, type;
  MPI_Type_struct(3, lengths, displacements, types, &type);
  MPI_Type_lb(type, &lower_bound);
  MPI_Type_ub(type, &upper_bound);
  CHECK(lower_bound == -4 && upper_bound == 20);
  MPI_Keyval_create(MPI_NULL_COPY_FN, MPI_NULL_DELETE_FN, &key, NULL);
  MPI_Attr_put(MPI_COMM_WORLD, key, &size);
  MPI_Attr_get(MPI_COMM_WORLD, key, &value, &flag);
  CHECK(flag && value == &size);
  MPI_Attr_delete(MPI_COMM_WORLD, key);
  MPI_Keyval_free(&key);
  CHECK(MPI_Pcontrol(1) == MPI_SUCCESS);
}

int main(int argc, char** argv) {
  start_test(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  test_info();
  test_error_codes();
  test_datatype_attributes_and_contents();
  test_older_names();
  return finish_test();
}
