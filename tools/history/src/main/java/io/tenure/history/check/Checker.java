package io.tenure.history.check;

/** Checks one part of one promise. */
abstract class Checker {
  final String promise;
  final String name;

  /** What {@link CheckReport#addChecked} counts, in the plural. */
  final String unit;

  Checker(String promise, String name, String unit) {
    this.promise = promise;
    this.name = name;
    this.unit = unit;
  }

  abstract void checkHistory(IndexedHistory history, CheckReport report);
}
