/* What a node of stand-ins puts before each of its two fences. Phantoms put the same. */
#pragma once

/* Of the fence's number and the node's. */
#define ADDRESS_KEY "address-%d-%d"
/* Of the world's stamp and the node's number. It is as long as MPICH 4.3's. */
#define ADDRESS_VALUE "%s%0174d"
