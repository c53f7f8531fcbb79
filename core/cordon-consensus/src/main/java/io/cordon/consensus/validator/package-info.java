/** Creates a domain's blocks: from which round, when, and with which parents. */
package io.cordon.consensus.validator;
