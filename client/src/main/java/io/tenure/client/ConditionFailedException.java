package io.tenure.client;

/** A key's version, value or absence was not the required one. */
public final class ConditionFailedException extends RefusedException {
  private static final long serialVersionUID = 1;

  private final String key;
  private final long currentVersion;

  public ConditionFailedException(String message) {
    this(message, "", 0);
  }

  public ConditionFailedException(String message, String key, long currentVersion) {
    super(Code.CONDITION_FAILED, message);
    this.key = key;
    this.currentVersion = currentVersion;
  }

  /** Returns the key of the first failed condition or increment. Empty if the call had neither. */
  public String getKey() {
    return key;
  }

  /** Returns the version that the key had, or 0 if it was absent. */
  public long getCurrentVersion() {
    return currentVersion;
  }
}
