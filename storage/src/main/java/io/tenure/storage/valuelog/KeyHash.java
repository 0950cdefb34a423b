package io.tenure.storage.valuelog;

/**
 * The 76 bits that stand for a key in the index.
 *
 * @param low has only the bits outside {@link Location#MASK}
 */
record KeyHash(long high, long low) {}
