/** Tests a service, and restarts an object on which it has failed. */
package io.cordon.operations.service;
