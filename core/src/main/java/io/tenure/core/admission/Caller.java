package io.tenure.core.admission;

/**
 * One client instance or HTTP connection of a principal: the unit of fair shares and of refusals. A
 * gateway is never a caller. A caller needs no closing, and may outlive its connection: whoever
 * charged an account keeps that account and releases the bytes.
 *
 * @param principal the authenticated name, which is empty without authentication
 * @param id assigned by the process that accepted the caller's connection
 * @param buffers for what ends with a call or a connection: requests, responses, scan pages,
 *     streams and watches
 * @param retained for what outlives a connection: retry records, leases and locks
 */
public record Caller(String principal, long id, MemoryAccount buffers, MemoryAccount retained) {}
