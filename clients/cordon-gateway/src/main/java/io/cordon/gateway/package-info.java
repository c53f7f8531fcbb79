/** An HTTP/JSON front end that signs requests with each caller's key and verifies every receipt. */
package io.cordon.gateway;
