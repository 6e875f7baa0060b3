# T8: BoundRelation could deadlock during class initialization

- **Found by:** Error Prone.
- **Symptom:** A build warning. Two threads that planned their first queries at once could have blocked each other.
- **Cause:** A constant of the interface was an instance of a record that implements it.
- **Fix:** A method creates the value.
- **Test:** `ClassInitializationDeadlock` is now a compilation error.
