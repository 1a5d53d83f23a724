/* Runs its argument as a Lua program. The `lua-src` crate has Lua's library, but not its command. */

#include <stdio.h>

#include "lauxlib.h"
#include "lualib.h"

int main(int argument_count, char **arguments) {
    if (argument_count != 2) {
        fputs("usage: lua PROGRAM_TEXT\n", stderr);
        return 2;
    }
    lua_State *state = luaL_newstate();
    luaL_openlibs(state);
    if (luaL_dostring(state, arguments[1])) {
        fprintf(stderr, "%s\n", lua_tostring(state, -1));
        return 1;
    }
    lua_close(state);
    return 0;
}
