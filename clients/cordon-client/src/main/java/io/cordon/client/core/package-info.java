/** The client's protocol logic, without threads, sockets, files or clocks. */
package io.cordon.client.core;
